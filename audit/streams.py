#!/usr/bin/env python3
"""Streams blocks into real nodes at 20 % loss, while clients hang up, stall and race, and nodes are killed, paused and wiped.

    streams.py BINARY OUT PRODUCERS     SEED in the environment repeats a draw

It writes what clients send and get to OUT/record.jsonl, and has stream_check.py judge that.
"""

import base64
import http.client
import json
import random
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import stream_check
from blake3 import blake3
from client import BROKEN, Client, Journal, events, spawn
from storms import Storm
from testbed import Testbed, demand_tokens

MIB, CHUNK = 1 << 20, 50_000
MISHAPS = ["none", "hang_up", "abandon", "stall", "kill", "kill", "pause", "twin", "same_twin", "intruder"]


class Streams(Storm):
    def __init__(self, bed: Testbed, journal: Journal, producers: int) -> None:
        super().__init__(bed, journal)
        self.producers, self.pool = producers, ThreadPoolExecutor(32)
        demand_tokens(self.clients)

    def height_at(self, count: int) -> int:
        return count

    def owner(self, height: int) -> int:
        return (height - 1) % self.producers

    def read_early(self, client: Client, height: int) -> None:
        """Notes the bytes that a reader holds each time that they are withdrawn, or its stream ends or breaks."""
        while True:
            held, first, is_joined = bytearray(), 0.0, True
            with suppress(*BROKEN):
                response = client.open("GET", f"/v1/blocks/{height}/beginning", timeout=None)
                for event in events(response) if response.status == 200 else ():
                    if event["event"] == "undelivered":
                        first, is_joined = first or time.time(), is_joined and event["offset"] == len(held)
                        held += base64.b64decode(event["data"])
                        continue
                    client.note("early", height=height, size=len(held), hash=blake3(held).hexdigest(), first=first, is_joined=is_joined, end=event)
                    if event["event"] != "withdrawn":
                        return
                    held, first = bytearray(), 0.0
            if held:
                client.note("early", height=height, size=len(held), hash=blake3(held).hexdigest(), first=first, is_joined=is_joined, end={"event": "cut"})
            time.sleep(0.2)

    def watch(self, client: Client) -> None:
        def open_readers() -> None:
            for height in range(1, 1 << 20):
                while height > self.newest.value + (height + client.node) % 2:
                    time.sleep(0.1)
                spawn(self.read_early, client, height)

        spawn(open_readers)
        super().watch(client)

    def build(self, height: int, *recipe: tuple[int, int]) -> bytes:
        block = stream_check.bytes_of(recipe)
        self.journal.note("block", height=height, size=len(block), hash=blake3(block).hexdigest(), hostile=False, recipe=recipe)
        return block

    def stream(self, height: int, block: bytes, why: str, seconds: float = 0, cut: int = 0, midway: Callable[[], bool] = lambda: True) -> tuple[int, int]:
        """Calls `midway` after `cut` bytes, and hangs up unless that says to go on. Gives the status and the bytes sent."""
        client, began, status, answer, sent, ended = self.clients[self.owner(height)], time.time(), 0, b"", 0, None
        stops = sorted({*range(CHUNK, len(block), CHUNK), cut, len(block)} - {0})
        with closing(http.client.HTTPConnection(client.host, 7002, timeout=40)) as connection, suppress(*BROKEN):
            connection.connect()
            connection.putrequest("PUT", f"/v1/blocks/{height}?stream=true")
            for header in {"Transfer-Encoding": "chunked", **client.token()}.items():
                connection.putheader(*header)
            connection.endheaders()
            with suppress(BrokenPipeError, ConnectionResetError):  # The node may have answered already.
                for stop in stops:
                    part, sent = block[sent:stop], stop
                    connection.send(b"%x\r\n%s\r\n" % (len(part), part))
                    time.sleep(seconds / len(stops))
                    if sent == cut and not midway():
                        raise ConnectionAbortedError
                ended = time.time()
                connection.send(b"0\r\n\r\n")
            response = connection.getresponse()
            answer, status = response.read(), response.status
        client.note("put", began=began, ended=ended, sent=sent, height=height, status=status, answer=json.loads(answer or b"{}"),
                    hash=blake3(block).hexdigest(), size=len(block), why=why)
        if b'"outdated"' in answer and client.may_be_outdated():
            client.ask("PUT", "/v1/highest-signed", '{"height": 0}')
        return status, sent

    def settle(self, height: int, tries: list[bytes], dice: random.Random) -> None:
        """Puts each block, whole or as a stream, until it has a final answer."""
        self.journal.note("owed", height=height)
        for block in tries:
            is_whole, client, deadline = dice.random() < 0.5, self.clients[self.owner(height)], time.time() + 60
            while (status := client.put(height, block, why="rival") if is_whole else self.stream(height, block, "rival")[0]) in (0, 503):
                assert time.time() < deadline, f"no final answer for {height}"
                time.sleep(0.2)
            if status in (200, 201):
                self.confirm(height, block)

    def crash(self, node: int, disk: str) -> bool:
        self.kill([node])
        self.start([node], disk)
        return True

    def freeze(self, node: int, seconds: float) -> None:
        self.bed.pause(node)
        time.sleep(seconds)
        self.bed.resume(node)

    def play_height(self, height: int, seed: int) -> None:
        dice, node, others = random.Random(seed), self.owner(height), []
        mishap, size = dice.choice(MISHAPS), dice.choice([2, 400_000, MIB, 2 * MIB, 2 * MIB, 4 * MIB]) + dice.randrange(5000)
        cut, wait = dice.randrange(size // 2, size + 1), dice.choice([0, 0, 0.02, 0.5])
        block, rival = self.build(height, (seed, size)), self.build(height, (seed + 1, dice.choice([size // 8 + 1, size, size + 1])))
        self.journal.note("mishap", height=height, name=mishap)

        def midway() -> bool:
            time.sleep(dice.choice([1, 2.1, 4.5]) if mishap == "stall" else wait)
            if mishap == "kill":
                others.append(self.pool.submit(self.crash, node, dice.choice(["intact", "torn"])).result)
            elif mishap == "pause":
                others.append(spawn(self.freeze, node, dice.choice([0.3, 2.5, 5])).join)
            elif mishap == "intruder":
                self.clients[node].put(height, rival, why="rival")
            return mishap not in ("hang_up", "abandon")

        if mishap.endswith("twin"):
            others.append(spawn(self.stream, height, rival if mishap == "twin" else block, "rival", 0.3).join)
        sent = self.stream(height, block, "publish", dice.choice([0.05, 0.3, 1]), cut, midway)[1]
        for join in others:
            join()
        if mishap != "abandon":
            short, other_tail = self.build(height, (seed, cut // 3 + 1)), self.build(height, (seed, sent), (seed + 2, 70_000))
            self.settle(height, [*dice.sample([rival, short, other_tail], dice.randrange(3)), block, rival], dice)

    def next_height(self) -> int:
        self.newest.value += 1
        return int(self.newest.value)

    def strike_relays(self, dice: random.Random) -> None:
        while not self.is_over.wait(dice.uniform(0.3, 1.5)):
            node = dice.randrange(self.producers, self.nodes)
            if node not in self.away and len(self.away) < 3:
                self.away.add(node)
                spawn(self.strike, node, dice.choice(["pause", "intact"] * 4 + ["torn", "old", "empty"]), dice.choice([0, 0.3, 1, 3, 6]))
        while self.away:
            time.sleep(0.1)

    def case(self, name: str, got: object, expected: object) -> None:
        self.journal.note("case", name=name, got=got, expected=expected)

    def overstay(self) -> None:
        height = self.next_height()

        def midway() -> bool:
            time.sleep(25)
            self.case("ready beside a beginning", [client.ask("GET", "/readyz")[0] for client in self.clients], [200] * self.nodes)
            self.case("a beginning is no block", [client.get(height, why="probe") for client in self.clients], [404] * self.nodes)
            time.sleep(7)
            return True

        block = self.build(height, (1, 2 * MIB))
        self.case("a body of over 30 s", self.stream(height, block, "publish", 0, MIB, midway)[0], 408)
        self.case("no bytes", self.stream(height, b"", "rival")[0], 400)
        self.settle(height, [self.build(height, (2, 2 * MIB)), block], self.dice)
        height = self.next_height()
        self.case("too large", self.stream(height, self.build(height, (3, 16 * MIB + 1)), "publish", 1)[0], 413)
        self.settle(height, [self.build(height, (3, 16 * MIB))], self.dice)

    def forget(self) -> None:
        """The documented limit: with an empty disk the producer may sign other bytes. Readers must then be told."""
        self.case("evidence", [file.name for node in self.honest for file in self.bed.data(node).glob("evidence/*")], [])
        height = self.next_height()
        self.journal.note("forgotten", height=height)
        block = self.build(height, (4, 2 * MIB))
        self.stream(height, block, "publish", 3, MIB, lambda: False)
        time.sleep(8)  # While its neighbours carry the stream, they would remind it.
        self.crash(self.owner(height), "empty")
        self.settle(height, [self.build(height, (5, 2 * MIB)), block], self.dice)

    def tell(self) -> None:
        self.phase("storm")
        striking = self.pool.submit(self.strike_relays, random.Random(self.dice.random()))
        while self.now() < 150:
            for call in [self.pool.submit(self.play_height, self.next_height(), self.dice.randrange(1 << 60)) for _ in range(self.producers)]:
                call.result()
        self.is_over.set()
        striking.result()
        self.phase("limits")
        for header in "", "Bearer " + "0" * 64:
            refusals = [client.open("PUT", "/v1/highest-signed", '{"height": 0}', {"Authorization": header}).status for client in self.clients]
            self.case("a change without the token", refusals, [401] * self.nodes)
        self.overstay()
        self.forget()
        self.phase("pruning")
        for _ in range(165):
            self.sign(height := self.next_height(), self.build(height, (100 + height, 100)))
        time.sleep(10)


def main(binary: Path, out: Path, producers: int) -> bool:
    out.mkdir(parents=True)
    journal = Journal(out / "record.jsonl")
    with tempfile.TemporaryDirectory() as disk:
        bed = Testbed(binary, [Path(disk)], out, journal, Streams.nodes, {}, producers=producers, trusted=producers > 1, has_tail=False)
        with closing(bed):
            Streams(bed, journal, producers).play()
    return stream_check.main(out)


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]), int(sys.argv[3])) if len(sys.argv) == 4 else __doc__)
