"""The clients of `chains.py`. They write down what they send and get back, and judge nothing."""

import base64
import json
import os
import random
import re
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from blake3 import blake3
from client import BROKEN, Client, events, spawn
from office_clients import Contest
from testbed import die_with_parent

TOPICS = ("prevote", "pre-commit.1")
# Mostly votes, and some messages on either side of the limits of a datagram and of the route.
MESSAGE_SIZES = [200] * 60 + [16, 940, 947, 948, 952, 953, 5000, 65_536, 65_537]
ARCHIVES, DAMAGED_ARCHIVE = (3, 5, 6), 6


def digest(data: bytes) -> str:
    return blake3(data).hexdigest()


def error_of(status: int, body: bytes) -> str | None:
    return json.loads(body)["error"] if status >= 400 else None


class Host(Client):
    """All that a chain's host does at its node."""

    def __init__(self, client: Client, keys: list[str]) -> None:
        super().__init__(client.node, client.host, client.journal, client.data)
        self.keys = keys
        self.archive: dict[tuple[int, str], bytes] = {}
        # The roster that the node should have, with its edition.
        self.wish: tuple[int, str] | None = None

    def put(self, height: int, block: bytes, *_: object, **labels: object) -> int:  # type: ignore[override]
        """The note repeats the start of the block's hash. Half of the blocks are first put without waiting."""
        if int(digest(block), 16) % 2 and (status := self.sign(height, block, **labels)) != 202:
            return status
        return super().put(height, block, dict, f"?note={digest(block)[:24]}", **labels)

    def sign(self, height: int, block: bytes, **labels: object) -> int:
        return super().put(height, block, dict, f"?note={digest(block)[:24]}&confirm=false", is_hasty=True, **labels)

    def stream(self, path: str) -> Iterator[dict[str, Any]]:
        while True:
            with suppress(*BROKEN):
                began = time.time()
                response = self.open("GET", path, timeout=None)
                self.note("reading", began=began, path=path, status=response.status)
                yield from events(response) if response.status == 200 else ()
            time.sleep(0.1)

    def serve(self) -> None:
        die_with_parent()
        for topic in TOPICS:
            spawn(self.read_messages, topic)
        if self.node in ARCHIVES:
            spawn(self.fill_archive)
            spawn(self.serve_archive)
        while True:
            time.sleep(random.uniform(0.2, 0.8))
            self.send(random.choice(MESSAGE_SIZES), random.randrange(len(self.keys)) if random.random() < 0.2 else None)
            if random.random() < 0.004:
                for _ in range(12):
                    spawn(self.send, 65_536, (self.node + 1) % 12)

    def send(self, size: int, to: int | None) -> None:
        began, data, topic = time.time(), os.urandom(size), random.choice(TOPICS)
        status, body = self.ask("POST", f"/v1/messages/{topic}" + ("" if to is None else f"?to={self.keys[to]}"), data)
        self.note("send", began=began, topic=topic, to=to, size=size, hash=digest(data)[:24], status=status, error=error_of(status, body))

    def read_messages(self, topic: str) -> None:
        for event in self.stream(f"/v1/messages/{topic}"):
            if event["event"] == "message":
                sender = self.keys.index(event["from"]) if event["from"] in self.keys else None
                self.note("message", topic=topic, sender=sender, hash=digest(base64.b64decode(event["data"]))[:24])

    def fill_archive(self) -> None:
        for event in self.stream("/v1/deliveries"):
            if event["event"] == "delivered" and (event["height"], event["hash"]) not in self.archive:
                path = "/v1/blocks/{height}?hash={hash}".format(**event)
                (status, block), (proof_status, proof) = self.ask("GET", path), self.ask("GET", path.replace("?", "/proof?"))
                if status == proof_status == 200:
                    self.archive[event["height"], event["hash"]] = proof + block
                    self.note("archived", height=event["height"], hash=event["hash"])
                    self.read_range(path, block)

    def read_range(self, path: str, block: bytes) -> None:
        first, length = random.randrange(len(block) + len(block) // 8 + 1), random.choice([1, 1000, 2_000_000])
        asked, span = random.choice([(f"{first}-{first + length - 1}", slice(first, first + length)),
                                     (f"{first}-", slice(first, None)), (f"-{length}", slice(-length, None))])
        start, stop, _ = span.indices(len(block))
        with suppress(*BROKEN):
            response = self.open("GET", path, headers={"Range": f"bytes={asked}"})
            self.note("range", asked=asked, status=response.status, hash=digest(response.read()), said=response.headers["Content-Range"],
                      start=start, stop=stop, size=len(block), slice=digest(block[span]))

    def serve_archive(self) -> None:
        for wanted in self.stream("/v1/archive"):
            body = self.archive.get((wanted["height"], wanted["hash"]))
            if body and self.node == DAMAGED_ARCHIVE:
                body = body[:-1] + bytes([body[-1] ^ 1])
            status, _ = self.ask("PUT" if body else "DELETE", "/v1/archive/{height}?hash={hash}".format(**wanted), body)
            self.note("supply", height=wanted["height"], status=status, is_damaged=bool(body) and self.node == DAMAGED_ARCHIVE)

    def keep_roster(self) -> None:
        """Looks at the node's roster twice a second. If that is not the wished one, it tries a dry run, a bad roster and the right one."""
        while True:
            time.sleep(0.5)
            if (wish := self.wish) and self.edition() not in (None, wish[0]):
                edition, text = wish
                for why, query, body in ("dry", "?dry_run=true", text), ("bad", "", text + text[text.rindex("[[member]]"):]), ("real", "", text):
                    began = time.time()
                    status, answer = self.ask("PUT", f"/v1/roster{query}", body.encode())
                    self.note("put-roster", began=began, why=why, edition=edition, status=status, answer=json.loads(answer or "{}"))
                    self.edition()

    def edition(self) -> int | None:
        began = time.time()
        status, body = self.ask("GET", "/v1/roster")
        if status != 200:
            return None
        edition = int(found[1]) if (found := re.search(rb'name = "edition (\d+)"', body)) else 0
        self.note("roster", began=began, edition=edition)
        return edition


class Throng(Contest):
    """All producers are put a small block at once, each for a height of its own."""

    interval_s = 0.2

    def run(self) -> None:
        while not self.is_held.wait(self.interval_s):
            for node in self.producers:
                self.newest.value += 1
                self.threads.append(spawn(self.offer, node, self.highest(), os.urandom(self.dice.choice([200, 5000, 20_000, 262_144]))))

    def offer(self, node: int, height: int, block: bytes) -> None:
        """A fast chain's slot does not come again."""
        began = time.time()
        if self.clients[node].put(height, block) in (200, 201):
            self.winners[height] = digest(block)
            self.last_win[node] = max(self.last_win[node], began)
