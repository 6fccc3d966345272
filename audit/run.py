#!/usr/bin/env python3
"""Plays the audit's timeline against real nodes, and leaves the record in OUT. See README.md."""

import argparse
import hashlib
import json
import multiprocessing
import os
import random
import sched
import tempfile
import time
from pathlib import Path

from client import Client, Journal, spawn
from testbed import Testbed, die_with_parent

try:
    from blake3 import blake3
except ImportError:
    blake3 = None

MIB = 1 << 20
NODES, PRODUCER, HONEST, UNPROMPTED = 16, 0, range(13), 12
# Small blocks first, so that the nodes' 128 heights overflow within the run. Heights 61 and 62 are skipped.
SMALL = [1, 2, 31, 32, 1322, 1323, 1324, 42335, 42336, 42337, MIB] + [random.randrange(1, 99999) for _ in range(48)]
FIRST, BLOCKS, INTERVAL = 63, 74, 2
WARM_UP = 22
HOSTILE = {13: ["--kind", f"polluter@{FIRST + 9}", "--target=0"], 14: ["--kind", "poisoner", "--target=12"]}
OBSERVER = {15: ["--kind", "observer"]}
# The seconds of the blocks whose confirmation the producer dies at, its disk afterwards, and whether it gets the bytes again.
PRODUCER_DEATHS = {48: ("intact", False), 76: ("old", False), 96: ("empty", True)}
# The seconds of the blocks just before which the producer's busiest neighbours die, and how many do.
ROOT_DEATHS = {106: 3, 140: 4}


class Run:
    def __init__(self, bed, journal):
        self.bed, self.journal = bed, journal
        self.clients = [Client(node, bed.host(node), journal) for node in HONEST]
        self.newest = multiprocessing.Value("i", 0, lock=False)
        self.end = None
        self.timeline = sched.scheduler(time.time)

    def now(self):
        return time.time() - self.zero

    def at(self, second, action, *arguments):
        self.timeline.enterabs(self.zero + second, 0, action, arguments)

    def watch(self, client):
        die_with_parent()
        client.watch(self.newest, probing=client.node != UNPROMPTED)

    def make(self, height, size):
        block, self.bed.sizes[height] = os.urandom(size), size
        self.journal.note("block", height=height, size=size, sha256=hashlib.sha256(block).hexdigest(),
                          blake3=blake3 and blake3(block).hexdigest())
        return block

    def put_until_answered(self, height, block, **labels):
        while (status := self.clients[PRODUCER].put(height, block, **labels)) in (0, 503):
            time.sleep(0.1)
        return status

    def confirm(self, height, block, why="publish", then=lambda: None):
        """Puts a block until it is confirmed, and looks at everyone's disk at that moment."""
        def look():
            holders = self.bed.holders(height, len(block))
            then()
            return {"holders": holders}
        return self.put_until_answered(height, block, on_success=look, why=why, timed=FIRST <= height and len(block) == 8 * MIB)

    def next_block(self, second, size=8 * MIB):
        """Makes the next height's block, and returns it when its time has come."""
        height = self.newest.value + 1 if self.newest.value != len(SMALL) + 1 else FIRST
        block = self.make(height, size)
        time.sleep(max(0, self.zero + second - time.time()))
        self.newest.value = height
        return height, block

    def try_rivals(self, height):
        for old in height, height - 1:
            self.put_until_answered(old, b"a rival", why="rival")

    def die_once_confirmed(self, height, block, disk, again=False):
        self.confirm(height, block, then=lambda: self.restart(PRODUCER, 1, disk))
        self.try_rivals(height)
        if again:
            self.confirm(height, block, why="again")

    def die_in_mid_block(self, height, block, disk, again=False):
        self.bed.unfinished.add(height)
        enough = self.bed.sent_by(PRODUCER) + len(block) // 3
        put = spawn(lambda: self.clients[PRODUCER].put(height, block, why="publish", timed=False, survives=disk == "intact"))
        while put.is_alive() and self.bed.sent_by(PRODUCER) < enough:
            time.sleep(0.002)
        self.restart(PRODUCER, 1, disk)
        self.try_rivals(height)
        if again:
            self.confirm(height, block, why="again")

    def lose_roots(self, height, block, count, sent_before):
        """Kills the nodes to which the producer sent most of the last block, and publishes at once."""
        sent = [now - before for now, before in zip(self.bed.sent(PRODUCER), sent_before)]
        roots = sorted(set(HONEST) - {PRODUCER, UNPROMPTED}, key=lambda node: -sent[node])[:count]
        others = [client for client in self.clients[1:] if client.node not in roots]
        count_restored = lambda: [client.count_restored(around=height) for client in others]
        count_restored()
        self.journal.note("roots", height=height, nodes=roots, share=sum(sent[node] for node in roots) / sum(sent))
        for killing in [spawn(self.restart, node, 3) for node in roots]:
            killing.join()
        self.timeline.enter(1.7, 0, spawn, (count_restored,))
        self.confirm(height, block)

    def publish_alone(self, height, block):
        self.bed.loss(0.3, (PRODUCER,))
        self.clients[PRODUCER].put(height, block, why="publish", timed=False, alone=True)
        self.clients[PRODUCER].put(height, b"a rival", why="rival")
        self.bed.loss(0.3)
        self.confirm(height, block, why="again")

    def publish(self):
        """Publishes in order, as a validator would. After a crash it tries to get a second block signed."""
        for size in [*SMALL, 16 * MIB]:
            self.confirm(*self.next_block(-WARM_UP + 5, size))
        sent = []
        for second in range(0, BLOCKS * INTERVAL, INTERVAL):
            height, block = self.next_block(second)
            sent.append(self.bed.sent(PRODUCER))
            if second in PRODUCER_DEATHS:
                self.die_once_confirmed(height, block, *PRODUCER_DEATHS[second])
            elif second in ROOT_DEATHS:
                self.lose_roots(height, block, ROOT_DEATHS[second], sent[-2])
            else:
                self.confirm(height, block)
        time.sleep(1)
        self.try_api()
        self.bed.keep_lab_peers_from(PRODUCER)
        for ordeal, *how in [(self.publish_alone,), (self.die_in_mid_block, "intact"), (self.die_once_confirmed, "empty"),
                             (self.die_in_mid_block, "empty", True), (self.die_in_mid_block, "empty")]:
            ordeal(*self.next_block(second + INTERVAL), *how)
            # Ordinary blocks follow, of which the last is owed on time again.
            second = self.now() - 1
            for _ in range(3):
                second += INTERVAL
                self.confirm(*self.next_block(second))
        self.plan_end(self.now() + 1.5)

    def restart(self, node, down_s, disk="intact"):
        self.bed.kill(node)
        self.timeline.enter(down_s, 0, self.come_back, (node, disk))

    def come_back(self, node, disk):
        damaged = self.bed.start(node, disk)
        self.timeline.enter(2, 0, spawn, (self.clients[node].reread,))
        for height in damaged:
            spawn(self.get_until_mended, node, height)

    def get_until_mended(self, node, height):
        while self.clients[node].get(height, why="damaged") != 200:
            time.sleep(0.5)

    def try_api(self):
        producer, relay = self.clients[:2]
        last, block = self.next_block(0, 1000)
        put = lambda client, height, body: client.ask("PUT", f"/v1/blocks/{height}", body)
        for name, expected, (status, body) in [
            ("new block", 201, (self.confirm(last, block), b"")),
            ("same bytes", 200, put(producer, last, block)),
            ("other bytes", 409, put(producer, last, b"other")),
            ("below the window", 409, put(producer, 1, b"other")),
            ("not a producer", 403, put(relay, 999, block)),
            ("empty", 400, put(producer, 999, b"")),
            ("height 0", 400, put(producer, 0, block)),
            ("too large", 413, put(producer, 999, bytes(16 * MIB + 1))),
            ("unknown height", 404, self.clients[8].ask("GET", "/v1/blocks/999")),
            ("too old", 410, relay.ask("GET", "/v1/blocks/1")),
            ("bad cursor", 400, relay.ask("GET", "/v1/deliveries?after=x")),
            ("foreign cursor", 410, relay.ask("GET", "/v1/deliveries?after=3-0123456789abcdef")),
            ("livez", 200, relay.ask("GET", "/livez")),
            ("metrics", 200, relay.ask("GET", "/metrics")),
        ]:
            self.journal.note("api", name=name, expected=expected, status=status,
                              answer=json.loads(body) if status >= 400 else {})

    def plan_faults(self):
        at, bed = self.at, self.bed
        at(-0.1, bed.mark, "calm")
        at(15.8, bed.mark, "calm over")
        at(15.9, bed.loss, 0.3)
        at(20, bed.forge, 0.01)
        at(22.4, bed.back_up, 3)
        at(24.3, self.restart, 1, 3)
        at(24.5, self.restart, 2, 0)
        at(30.3, bed.pause, 4)
        at(37.1, bed.resume, 4)
        at(36.4, self.restart, 3, 2, "old")
        at(42.4, self.restart, 5, 2, "damaged")
        at(42.6, self.restart, 6, 1, "torn")
        at(58.3, bed.loss, 0.3, (7, 8, 9))
        at(66.5, bed.back_up, PRODUCER)
        at(68.3, bed.loss, 0.3)
        at(86.3, bed.loss, 0.3, (10,), True)
        at(92.3, bed.loss, 0.3)
        at(110.25, bed.pause, PRODUCER)
        at(113, bed.resume, PRODUCER)
        for second in range(116, 128, 2):  # Around the moment of delivery.
            at(second + random.uniform(0.5, 0.9), self.restart, 11, 0)
        at(129, self.restart, UNPROMPTED, 1, "empty")
        for block in range(BLOCKS + 1):
            at(block * INTERVAL - 0.05, bed.traffic)

    def plan_end(self, second):
        self.at(second, self.bed.kill, PRODUCER)
        self.at(second + 0.1, self.restart, 1, 0, "empty")
        self.at(second + 0.2, self.restart, 2, 0, "damaged")
        self.end = second + 60.5

    def finish(self):
        """Waits out the last catch-up's 60 s, then reads every log and every height once more."""
        running = self.clients[1:]
        time.sleep(self.end - self.now())
        self.bed.mark("end")
        self.journal.note("end")

        def sweep(client):
            client.reread()
            for height in range(1, self.newest.value + 1):
                client.get(height, why="sweep")
            client.count_restored()
            self.bed.note_files(client.node)

        for thread in [spawn(sweep, client) for client in running]:
            thread.join()

    def play(self):
        self.journal.note("setup", keys=self.bed.keys, honest=list(HONEST), hostile=list(HOSTILE),
                          load=os.getloadavg()[0], cores=os.cpu_count())
        for client in self.clients:
            multiprocessing.get_context("fork").Process(target=self.watch, args=(client,), daemon=True).start()
        self.bed.loss(0.2)
        for node in range(NODES):
            self.bed.start(node, "empty")
        self.zero = time.time() + WARM_UP
        self.journal.note("zero", at=self.zero)
        self.plan_faults()
        publisher = spawn(self.publish)
        while publisher.is_alive() or not self.timeline.empty():
            self.timeline.run(blocking=False)
            time.sleep(0.005)
        self.finish()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--disks", help="where the nodes keep their blocks; needs 12 GiB")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True)
    journal = Journal(arguments.out / "record.jsonl")
    with tempfile.TemporaryDirectory(dir=arguments.disks) as work:
        bed = Testbed(arguments.binary.resolve(), Path(work), arguments.out, journal, NODES, HOSTILE | OBSERVER)
        try:
            Run(bed, journal).play()
        finally:
            bed.close()


if __name__ == "__main__":
    main()
