"""The host of one node of a voyage. It writes down every question and answer, and judges nothing."""

import http.client
import json
import queue
import random
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from blake3 import blake3
from client import BROKEN, events, spawn
from testbed import die_with_parent
from voyage_fleet import Fleet

Row = dict[str, Any]


class Host:
    def __init__(self, fleet: Fleet, node: int) -> None:
        self.fleet, self.node = fleet, node
        self.to_read: queue.Queue[int] = queue.Queue()

    def connect(self, timeout: float | None = 20) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.fleet.bed.host(self.node), 7002, timeout=timeout)

    def send(self, method: str, path: str, body: bytes | None = None) -> Callable[[], tuple[Row, bytes]]:
        """Sends a request, and returns the wait for its answer. The status is 0 if there was no whole answer."""
        connection = self.connect()
        row: Row = {"node": self.node, "began": time.time(), "status": 0, "disk": -1, "life": -1}
        with suppress(*BROKEN):
            connection.connect()
            # Both numbers change only while the node is down, so they are those of the process that answers.
            row |= {"disk": self.fleet.disks[self.node], "life": self.fleet.lives[self.node]}
            connection.request(method, path, body)
        row["sent"] = time.time()

        def wait() -> tuple[Row, bytes]:
            answer = b""
            with closing(connection), suppress(*BROKEN):
                response = connection.getresponse()
                answer, row["status"] = response.read(), response.status
            if row["status"] >= 400:
                row["error"] = json.loads(answer)
            return row | {"t": time.time()}, answer

        return wait

    def ask(self, method: str, path: str, fields: Row | None = None) -> tuple[Row, bytes]:
        return self.send(method, path, None if fields is None else json.dumps(fields).encode())()

    def note(self, what: str, row: Row, **fields: object) -> None:
        if row["status"]:
            self.fleet.journal.note(what, **row, **fields)

    def get(self, height: int, why: str, by_hash: bool = False) -> int:
        row, body = self.ask("GET", f"/v1/blocks/{height}" + f"?hash={self.fleet.hash_of(height)}" * by_hash)
        self.note("get", row, height=height, why=why, by_hash=by_hash, hash=blake3(body).hexdigest() * (row["status"] == 200))
        return int(row["status"])

    def read_format(self, height: int) -> None:
        """Finds the signed header in the block's proof, by its producer's key and its height."""
        row, proof = self.ask("GET", f"/v1/blocks/{height}/proof?hash={self.fleet.hash_of(height)}")
        if row["status"] == 200:
            at = proof.index(bytes.fromhex(self.fleet.bed.keys[self.fleet.owner(height)]) + height.to_bytes(8, "big")) + 52
            self.note("format", row, height=height, format=1 + (int.from_bytes(proof[at : at + 2], "big") >> 9 & 7))

    def follow(self) -> None:
        cursors: dict[int, str] = {}
        while True:
            with closing(self.connect(None)) as connection, suppress(*BROKEN):
                connection.connect()
                disk = self.fleet.disks[self.node]
                connection.request("GET", "/v1/deliveries?after=" + cursors.get(disk, "0-0"))
                response = connection.getresponse()
                self.fleet.journal.note("stream", node=self.node, disk=disk, status=response.status)
                for event in events(response) if response.status == 200 else ():
                    self.fleet.journal.note("event", node=self.node, disk=disk, **event)
                    cursors[disk] = event.get("cursor", cursors.get(disk, "0-0"))
                    if event["event"] == "delivered" and random.random() < self.fleet.plan.read_share:
                        self.to_read.put(event["height"])
            time.sleep(0.05)

    def read(self) -> None:
        while True:
            height = self.to_read.get()
            if self.get(height, "delivered") == 200 and height % self.fleet.plan.members == self.node:
                self.read_format(height)

    def probe(self) -> None:
        """Only every third node is asked by hash, since such a request fetches what the node may have failed to."""
        while True:
            time.sleep(0.1 / self.fleet.plan.read_share)
            if newest := self.fleet.newest[0]:
                height = random.randint(max(1, newest - random.choice([4, 30, 300, newest])), newest)
                self.get(height, "probe", by_hash=self.node % 3 == 2 and random.random() < 0.1)

    def give_position(self) -> None:
        """After a start the host is silent for up to 2 s."""
        plan, life, named, led = self.fleet.plan, 0, 0, 0
        while True:
            time.sleep(0.05)
            if life != self.fleet.lives[self.node]:
                life, named, led = self.fleet.lives[self.node], 0, 0
                time.sleep(random.uniform(0, 2))
                continue
            height = max(1, self.fleet.newest[0] - plan.lags[self.node % len(plan.lags)])
            if plan.names_leaders and led < height + 64:
                keys = [self.fleet.bed.keys[self.fleet.owner(each)] for each in range(led + 1, height + 129)]
                led += len(keys) * (self.ask("PUT", "/v1/leaders", {"first_height": led + 1, "leaders": keys})[0]["status"] == 204)
            if height > named:
                row, _ = self.ask("PUT", "/v1/position", {"height": height, "from": named + 1})
                if not named or row["life"] != life:
                    self.note("position", row)
                named = height if row["status"] == 204 else named

    def watch(self) -> None:
        die_with_parent()
        for work in self.follow, self.read, self.probe, self.survey:
            spawn(work)
        if self.fleet.plan.is_hosted or self.fleet.plan.producers > 1:
            spawn(self.give_position)
        while True:
            time.sleep(0.05)
            ready, _ = self.ask("GET", "/readyz")
            if ready["status"] != 200:
                self.note("ready", ready)
                continue
            later, status = self.ask("GET", "/v1/status")
            if later["status"] == 200 and later["life"] == ready["life"]:
                self.note("ready", ready, seq=json.loads(status)["seq"])

    def survey(self) -> None:
        while True:
            time.sleep(1)
            row, body = self.ask("GET", "/v1/peers")
            if row["status"] == 200:
                self.note("peers", row, neighbours=[peer["key"] for peer in json.loads(body)["neighbours"]], cut_off=json.loads(body)["cut_off"])
            row, body = self.ask("GET", "/v1/network")
            if row["status"] == 200:
                fields = ("age_s", "silent", "height", "advertised", "proven", "formats")
                reports = {each["key"]: each["report"] and {name: each["report"][name] for name in fields} for each in json.loads(body)["members"]}
                self.note("network", row, reports=reports)
