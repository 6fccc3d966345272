#!/usr/bin/env python3
"""Plays what is new in 0.6.0 on real nodes under random faults, and judges the record. See README.md."""

import argparse
import dataclasses
import json
import multiprocessing
import os
import random
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import voyage_check
from blake3 import blake3
from testbed import DELAY
from voyage_fleet import Fleet, Plan
from voyage_host import Host, Row

EARLY = Plan(
    producers=3,
    followers=2,
    has_pins=True,
    sizes=(60_000, 1 << 20, 2 << 20),
    interval=0.5,
    overlap=3,
    lags=(3, 3, 3, 0, 6, 12, 15, 17, 19, 30, 17, 19),
    faults=("narrow", "narrow", "narrow", "pause", "pause", "kill", "cut", "deafen"),
)
HURRIED = Plan(
    members=7,
    followers=1,
    sizes=(1, 900, 5000, 20_000),
    interval=0.03,
    overlap=48,
    loss=0.1,
    retain_seconds=60,
    seconds=110,
    faults=("kill", "kill", "pause", "cut", "empty"),
    absences=(0, 1.2, 7, 12, 20),
    read_share=0.3,
    climax="blackout",
)
PLANS = {
    "hosted": Plan(producers=3, followers=2, is_hosted=True, overlap=3, climax="island"),
    "led": Plan(members=7, producers=3, followers=2, names_leaders=True, overlap=3),
    "opened": Plan(members=7, followers=6, overlap=3, climax="handover"),
    "besieged": Plan(members=7, followers=4, overlap=3, attackers=("report-forger",), strangers=("polluter", "misleader", "perjurer")),
    "hurried": HURRIED,
    "hurried-hosted": dataclasses.replace(HURRIED, is_hosted=True),
    "early": EARLY,
    "early-hosted": dataclasses.replace(EARLY, is_hosted=True),
    "torrent": Plan(
        members=7,
        attackers=("polluter", "rare-polluter", "replayer"),
        sizes=(8 << 20,),
        interval=0,
        overlap=6,
        loss=0.1,
        mbit=5000,
        is_near=True,
        seconds=60,
        faults=("kill", "pause", "cut", "empty"),
        absences=(0, 0.3, 1.2, 3),
        read_share=0.15,
    ),
}


class Voyage:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.plan, self.dice = fleet, fleet.plan, random.Random(seed)
        self.hosts = [Host(fleet, node) for node in fleet.honest]
        self.pool, self.is_over = ThreadPoolExecutor(96), threading.Event()
        self.struck: set[int] = set()
        self.taken: list[int] = []
        self.mending: int | None = None
        self.is_cut = self.has_handed_over = False

    def put(self, height: int, block: bytes, why: str) -> Callable[[], Row]:
        host = self.hosts[self.fleet.owner(height)]
        wait = host.send("PUT", f"/v1/blocks/{height}", block)

        def answer() -> Row:
            row, body = wait()
            named = json.loads(body).get("hash") if 200 <= row["status"] < 300 else None
            self.fleet.journal.note("put", **row, height=height, hash=blake3(block).hexdigest(), why=why, named=named)
            return row

        return answer

    def see_through(self, height: int, block: bytes, answer: Callable[[], Row]) -> None:
        """Does as the manual says: the same bytes again after a 503, and the true word after `outdated`."""
        deadline, host = time.time() + 150, self.hosts[self.fleet.owner(height)]
        while (row := answer())["status"] in (0, 503):
            if time.time() > deadline:
                self.fleet.journal.note("stalled", node=host.node, height=height, error=row.get("error"))
                return
            if row.get("error", {}).get("error") == "outdated":
                word = self.fleet.newest[0]
                host.note("word", host.ask("PUT", "/v1/highest-signed", {"height": word})[0], height=word)
            time.sleep(0.05)
            answer = self.put(height, block, "again")
        if row["status"] < 300:
            self.taken.append(height)

    def switch(self, format: int, height: int) -> None:
        for host in self.hosts[: self.plan.producers]:
            while (row := host.ask("PUT", "/v1/format", {"format": format, "from_height": height})[0])["status"] in (0, 503):
                time.sleep(0.05)
            host.note("switch", row, format=format, height=height)

    def publish(self) -> None:
        calls: list[Future[None]] = []
        room, height = threading.Semaphore(self.plan.overlap), 0
        while room.acquire() and not self.is_over.is_set():
            height, due = height + 1, time.time() + self.plan.interval
            if height % 23 == 0:
                self.switch(1 + height // 23 % 2, height + 4)
            block = self.fleet.make(height, random.choice(self.plan.sizes))
            calls.append(self.pool.submit(self.see_through, height, block, self.put(height, block, "first")))
            calls[-1].add_done_callback(lambda _: room.release())
            time.sleep(max(0, due - time.time()))
        for call in calls:
            call.result()

    def tempt(self) -> None:
        """Offers the producers other bytes for heights that they have signed."""
        while not self.is_over.wait(0.1):
            if self.taken:
                self.put(random.choice(self.taken[-random.choice([3, 50]) :]), b"a rival", "rival")()

    def strike(self, fault: str, nodes: list[int], seconds: float) -> None:
        fleet, node = self.fleet, nodes[0]
        if fault in ("cut", "deafen"):
            fleet.cut(nodes, one_way=fault == "deafen")
            time.sleep(seconds)
            fleet.cut([])
            self.is_cut = False
        elif fault == "narrow":
            fleet.journal.note("narrow", node=node)
            fleet.bed.cap(f"downlink {node}", 2, 100, 0)
            time.sleep(seconds + 4)
            fleet.bed.throttle(self.plan.mbit, [node])
        elif fault == "pause":
            fleet.bed.pause(node)
            time.sleep(seconds)
            fleet.bed.resume(node)
        else:
            fleet.kill(node)
            if fault == "old":
                fleet.back_up(node)
                fleet.start(node)
                time.sleep(4)
                fleet.kill(node)
            if fault == "move":
                fleet.move(node)
            time.sleep(seconds)
            fleet.start(node, fault if fault in ("empty", "old") else "intact")
        time.sleep(2)
        self.struck -= set(nodes)

    def draw(self) -> tuple[str, list[int]] | None:
        """A fault that the guarantees allow for. Under witnesses, a disk is lost only once the last such node is healthy."""
        fleet, fault = self.fleet, self.dice.choice(self.plan.faults)
        nodes = self.dice.sample(fleet.honest, self.dice.choice([1, 2, 4]) if fault in ("cut", "deafen") else 1)
        if fault == "move":
            nodes = [self.dice.randrange(self.plan.members) if fleet.moved is None else fleet.moved]
        if self.struck & set(nodes) or len(self.struck) >= 3 or self.is_cut and fault in ("cut", "deafen", "move"):
            return None
        if fault in ("empty", "old") and nodes[0] < self.plan.members:
            if self.has_handed_over or self.mending not in (None, nodes[0]) and (self.mending in self.struck or not fleet.is_healthy(self.mending or 0)):
                return None
            self.mending = nodes[0]
        self.is_cut |= fault in ("cut", "deafen")
        return fault, nodes

    def blackout(self) -> None:
        for node in self.fleet.honest:
            self.fleet.kill(node)
        for node in self.fleet.honest:
            self.fleet.start(node)

    def island(self) -> None:
        """All members but the producers lose their disks, and start cut off together."""
        nodes = list(range(self.plan.producers, self.plan.members))
        for node in nodes:
            self.fleet.kill(node)
        self.fleet.cut(nodes)
        for node in nodes:
            self.fleet.start(node, "empty")
        began = time.time()
        time.sleep(10)
        self.fleet.journal.note("island", began=began, nodes=nodes)
        self.fleet.cut([])
        time.sleep(10)

    def handover(self) -> None:
        """The followers' contacts lose their stake, and the followers hear of that last. No disk is lost afterwards."""
        self.has_handed_over = True
        self.fleet.restake({3: 0, 4: 0, 1: 2})
        for host in self.hosts:
            time.sleep(0.3 if host.node < self.plan.members else 2)
            host.note("reload", host.ask("POST", "/v1/roster/reload")[0])

    def storm(self, seconds: float) -> None:
        strikes, end = [], time.time() + seconds
        while time.time() < end:
            time.sleep(self.dice.uniform(0.5, 2.5))
            if drawn := self.draw():
                self.struck |= set(drawn[1])
                away = self.dice.choice(self.plan.absences)
                strikes.append(self.pool.submit(self.strike, *drawn, min(away, 3) if drawn[1][0] < self.plan.producers else away))
            for host in self.hosts if self.plan.attackers and self.plan.is_near else ():
                self.pool.submit(self.lift_bans, host)
        for strike in strikes:
            strike.result()

    def lift_bans(self, host: Host) -> None:
        """So the attackers are caught again and again, at full load."""
        row, body = host.ask("GET", "/v1/peers")
        if row["status"] == 200 and (banned := json.loads(body)["cut_off"]):
            host.note("peers", row, neighbours=[], cut_off=banned)
            for peer in banned:
                host.note("lift", host.ask("DELETE", f"/v1/peers/{peer['key']}/cut-off")[0])

    def launch(self) -> None:
        fleet, bed = self.fleet, self.fleet.bed
        for host in self.hosts:
            multiprocessing.get_context("fork").Process(target=host.watch, daemon=True).start()
        bed.throttle(self.plan.mbit)
        bed.forge(0.002)
        if self.plan.is_near:
            bed.set(DELAY, lambda a, b: 2000)
        fleet.cut([])
        for node in range(fleet.spare):
            fleet.start(node, "empty")
        time.sleep(10)

    def sweep(self, host: Host) -> None:
        newest = self.fleet.newest[0]
        for height in range(max(1, newest - 159), newest + 1):
            host.get(height, "sweep")

    def play(self) -> None:
        journal = self.fleet.journal
        self.launch()
        clients = [self.pool.submit(self.publish), self.pool.submit(self.tempt)]
        try:
            time.sleep(8)
            journal.note("storm", load=os.getloadavg()[0])
            self.storm(self.plan.seconds / 2)
            if self.plan.climax:
                {"blackout": self.blackout, "island": self.island, "handover": self.handover}[self.plan.climax]()
            self.storm(self.plan.seconds / 2)
            journal.note("calm", load=os.getloadavg()[0])
            time.sleep(16)
        finally:
            self.is_over.set()
        for client in clients:
            client.result()
        time.sleep(45)
        journal.note("end", load=os.getloadavg()[0])
        list(self.pool.map(self.sweep, self.hosts))
        for node in self.fleet.honest:
            self.fleet.note_threads(node)
            self.fleet.bed.usage(node, mark="end")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("voyage", choices=PLANS)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="draws the faults")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True)
    plan = PLANS[arguments.voyage]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        fleet = Fleet(arguments.binary.resolve(), Path(folder), arguments.out, plan)
        fleet.journal.note("setup", keys=fleet.bed.keys, seed=arguments.seed, **dataclasses.asdict(plan))
        try:
            Voyage(fleet, arguments.seed).play()
        finally:
            fleet.bed.close()
    sys.exit(voyage_check.report(voyage_check.load(arguments.out)))


if __name__ == "__main__":
    main()
