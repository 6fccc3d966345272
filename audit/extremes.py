#!/usr/bin/env python3
"""Kills, pauses and wipes real nodes under the largest blocks, at the highest rates, and beside a pin that holds a loser.

    extremes.py BINARY large|heavy|tallies OUT

It writes what clients send and get to OUT/record.jsonl, judges that record, and exits with 1 if a promise broke.
Nodes talk over plain loopback and keep their data in /dev/shm, so it needs no root and judges no latency.
"""

import http.client
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from blake3 import blake3
from release_upgrade import Network, eventually, run

MEMBERS, FOLLOWER, LARGEST = 7, 7, 128 << 20
Row = dict[str, Any]


class Recorded(Network):
    """Seven members of equal stake, a follower that pins member 2, and the lab's peers, which have no stake."""

    def __init__(self, binary: Path, folder: Path, kinds: list[str], *flags: object) -> None:
        self.binary, self.folder, self.roster = binary, folder, folder / "roster.toml"
        self.producers = 1  # So none has a remote signer.
        self.host, self.processes = f"127.140.{random.randrange(256)}.1", {}
        self.honest, self.kinds = range(MEMBERS + 1), dict(enumerate(kinds, MEMBERS + 1))
        self.rows: list[Row] = []
        self.disks: Counter[int] = Counter()
        self.delivered: set[tuple[int, int, str]] = set()
        self.confirmed: list[tuple[int, str]] = []
        self.is_over = threading.Event()
        (folder / "addresses").write_text("\n".join(map(self.address, range(MEMBERS))))
        run(binary, "init", "--dir", folder, "--addresses", folder / "addresses", *flags)
        for node in [FOLLOWER, *self.kinds]:
            self.home(node).mkdir()
            entry = self.home(node) / "entry"
            entry.write_text(run(binary, "keygen", "--out", self.home(node) / "node.key", "--address", self.address(node)))
            if node != FOLLOWER:
                run(binary, "roster", "admit", "--roster", self.roster, "--stake", 0, entry)
        for node in [*self.honest, *self.kinds]:
            text = 'key = "node.key"\nroster = "../roster.toml"\ndata_dir = "data"\napi_open = true\nretain_seconds = 0\n'
            text += f'listen = "{self.address(node)}"\napi = "{self.address(node)}"\n'
            if peer := {2: FOLLOWER, FOLLOWER: 2}.get(node):
                text += run(binary, "keygen", "--existing", self.home(peer) / "node.key", "--pin", "--address", self.address(peer))
            self.config(node).write_text(text)

    def note(self, what: str, node: int, **fields: object) -> Row:
        row = {"what": what, "node": node, "disk": self.disks[node], "t": time.time(), **fields}
        self.rows.append(row)
        return row

    def ask(self, what: str, node: int, method: str, path: str, body: bytes | None = None, **fields: object) -> Row:
        began, status, answer, disk = time.time(), 0, b"", self.disks[node]
        with closing(http.client.HTTPConnection(self.address(node), timeout=40)) as connection, suppress(OSError, http.client.HTTPException):
            connection.request(method, path, body)
            response = connection.getresponse()
            answer, status = response.read(), response.status
        text = "" if (what, status) == ("get", 200) else answer.decode()
        sent, got = blake3(body or b"").hexdigest(), blake3(answer).hexdigest()
        return self.note(what, node, began=began, status=status, sent=sent, got=got, text=text, disk=disk, **fields)

    def get(self, node: int, height: int, wanted: str = "") -> Row:
        return self.ask("get", node, "GET", f"/v1/blocks/{height}" + f"?hash={wanted}" * bool(wanted), height=height, wanted=wanted)

    def submit(self, node: int, height: int, block: bytes, query: str = "") -> str:
        deadline = time.time() + 90
        while (row := self.ask("put", node, "PUT", f"/v1/blocks/{height}{query}", block, height=height))["status"] in (0, 503):
            assert time.time() < deadline, row
            time.sleep(0.02)
        assert row["status"] in (200, 201, 202), row
        self.confirmed += [(height, row["sent"])] * (not query)
        return str(row["sent"])

    def has(self, node: int, name: str) -> bool:
        return (node, self.disks[node], name) in self.delivered

    def follow(self, node: int) -> None:
        cursors: dict[int, str] = {}
        while not self.is_over.wait(0.05):
            with closing(http.client.HTTPConnection(self.address(node))) as connection, suppress(OSError, http.client.HTTPException):
                connection.connect()
                disk = self.disks[node]
                connection.request("GET", "/v1/deliveries?after=" + cursors.get(disk, "0-0"))
                for line in connection.getresponse():
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        event = json.loads(line[5:])
                        cursors[disk] = event["cursor"]
                        self.note("event", node, disk=disk, **event)
                        self.delivered.add((node, disk, event.get("hash", "")))

    def probe(self, node: int, reads: bool) -> None:
        while not self.is_over.wait(0.2):
            self.ask("ready", node, "GET", "/readyz")
            self.ask("peers", node, "GET", "/v1/peers")
            if reads and self.confirmed:
                height, name = random.choice(self.confirmed[-3:])
                self.get(node, height, random.choice(["", name]))

    def halt(self, fault: str, nodes: Iterable[int]) -> None:
        for node in nodes:
            self.note(fault, node)
            if fault == "pause":
                self.processes[node].send_signal(signal.SIGSTOP)
            else:
                self.stop([node], signal.SIGKILL)
            if fault == "wipe":
                shutil.rmtree(self.data(node))
                self.disks[node] += 1

    def revive(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            self.note("back", node)
            if node in self.processes:
                self.processes[node].send_signal(signal.SIGCONT)
            else:
                self.start(self.binary, [node])

    def strike_in_turn(self) -> None:
        """Only one member loses its disk, which is under a sixth of the stake."""
        for fault, node in [("kill", 3), ("pause", 4), ("wipe", 5), ("kill", 0), ("kill", 2), ("pause", 0), ("wipe", FOLLOWER), ("wipe", 5)]:
            time.sleep(random.uniform(4, 6))
            self.halt(fault, [node])
            time.sleep(2)
            self.revive([node])

    def settle(self) -> None:
        began = time.time()
        for node in self.honest:
            for height, name in self.confirmed[-64:]:
                eventually(f"node {node} has height {height}", self.has, node, name)
        self.note("settled", 0, seconds=time.time() - began)
        for node in self.honest:
            for height, _ in self.confirmed[-64:]:
                eventually(f"node {node} serves height {height}", lambda *place: self.get(*place)["status"] == 200, node, height)


def large(net: Recorded, pool: ThreadPoolExecutor) -> None:
    assert net.ask("put", 0, "PUT", "/v1/blocks/1", bytes(LARGEST + 1), height=1)["status"] in (0, 413)
    faults = pool.submit(net.strike_in_turn)
    for height, size in enumerate([LARGEST, LARGEST - 1, 1, (32 << 20) + 1, LARGEST, 100_000_007] * 4, 1):
        due = time.time() + 2.5
        net.submit(0, height, os.urandom(size))
        time.sleep(max(0, due - time.time()))
    faults.result()
    net.settle()


def heavy(net: Recorded, pool: ThreadPoolExecutor) -> None:
    """The polluters join at full load. Every ban is lifted each second, so that they are caught again and again."""

    def pollute() -> None:
        time.sleep(10)
        for node, kind in net.kinds.items():
            net.spawn(node, net.binary, "peer", "--kind", kind, "--records", net.folder / f"{node}.jsonl", "--config", net.config(node))
        faults = pool.submit(net.strike_in_turn)
        while not faults.done():
            time.sleep(1)
            for node in net.honest:
                metrics = net.call(node, "/metrics")[1].decode()
                net.note("metrics", node, **{name: float(value) for name, value in re.findall(r"^rhizome_(\S+_total\S*) (\S+)", metrics, re.MULTILINE)})
                row = net.ask("peers", node, "GET", "/v1/peers")
                for peer in json.loads(row["text"])["cut_off"] if row["status"] == 200 else []:
                    net.ask("lift", node, "DELETE", f"/v1/peers/{peer['key']}/cut-off", peer=peer)
        faults.result()

    story, noise, height = pool.submit(pollute), os.urandom(9 << 20), 0
    confirming = []
    while not story.done():
        height += 1
        block = noise[height : height + (8 << 20)]
        net.submit(0, height, block, "?confirm=false")
        confirming.append(pool.submit(net.submit, 0, height, block))
        if len(confirming) == 6:
            confirming.pop(0).result()
    story.result()
    for outcome in confirming:
        outcome.result()
    net.confirmed.sort()
    net.settle()


def tallies(net: Recorded, _: ThreadPoolExecutor) -> None:
    """Producer 0 and the follower's only pin store a block that the follower has cancelled. The other five confirm another."""
    majority = [1, 3, 4, 5, 6]
    for turn, fault in enumerate(["pause", "kill", "pause", "kill", "wipe"]):
        height, loser = 2 * turn + 2, os.urandom(1 << 20)
        before = net.submit(0, height - 1, os.urandom(8 << 20))
        for node in net.honest:
            eventually(f"node {node} has height {height - 1}", net.has, node, before)
        cancel = json.dumps({"hash": blake3(loser).hexdigest()}).encode()
        assert net.ask("cancel", FOLLOWER, "POST", f"/v1/blocks/{height}/cancel", cancel)["status"] == 204
        net.halt("kill", majority)
        eventually("the pin has the loser", net.has, 2, net.submit(0, height, loser, "?confirm=false"))
        net.halt("kill", [0])
        net.halt(fault, [2])
        net.halt("pause", [FOLLOWER] * (turn in (2, 3)))
        net.revive(majority)
        winner = net.submit(1, height, os.urandom(1 << 20))
        net.revive([0, 2, FOLLOWER])
        # Nobody asks the follower for the block meanwhile, since a request could fetch it.
        time.sleep(12)
        eventually("the follower has the winner", net.has, FOLLOWER, winner)
        assert net.get(FOLLOWER, height)["got"] == winner
        assert net.final(FOLLOWER, "/readyz")[0] == 200


def breaches(rows: list[Row], hostile: set[str]) -> Iterator[tuple[str, Row]]:
    puts = [row for row in rows if row["what"] == "put"]
    sent = {(row["height"], row["sent"]) for row in puts}
    confirmed: dict[int, Row] = {}
    first: dict[tuple[int, int, int], Row] = {}
    counts: Counter[tuple[int, int]] = Counter()
    for row in puts:
        if row["status"] in (200, 201) and confirmed.setdefault(row["height"], row)["sent"] != row["sent"]:
            yield "one 201", row
    for row in (row for row in rows if row["what"] == "event"):
        disk = row["node"], row["disk"]
        if "hash" in row:
            counts[disk] += 1
            if (row["height"], row["hash"]) not in sent:
                yield "right-bytes", row
            if first.setdefault((*disk, row["height"]), row) is not row or row["seq"] != counts[disk]:
                yield "once", row
        for height in range(row.get("from", 1), row.get("to", 0) + 1):
            if first.setdefault((*disk, height), row) is not row:
                yield "one gap", row
    for node, last in {row["node"]: row["disk"] for row in rows}.items():
        yield from (("no silent gap", put | {"at": node}) for height, put in confirmed.items() if height < max(confirmed) - 160 and (node, last, height) not in first)
    faults = [row for row in rows if row["what"] in ("kill", "pause", "wipe")]
    for row in rows:
        answer = row["what"], row.get("status")
        if answer == ("get", 200) and ((row["height"], row["got"]) not in sent or row["wanted"] not in ("", row["got"])):
            yield "right-bytes", row
        if answer == ("get", 404) and confirmed[row["height"]]["t"] < row["began"]:
            yield "no false 404", row
        # An event may take half a second to reach its reader, and longer if the node is struck in that time.
        if answer == ("ready", 200) and not any(fault["node"] == row["node"] and abs(fault["t"] - row["t"]) < 0.5 for fault in faults):
            newest = max((put["height"] for put in puts if put["began"] < row["t"]), default=0)
            owed = [height for height, put in confirmed.items() if height > newest - 64 and put["t"] < row["began"] - 5]
            events = [first.get((row["node"], row["disk"], height), {}) for height in owed]
            if any("hash" not in event or event["t"] > row["t"] + 0.5 for event in events):
                yield "no false ready", row
        for peer in json.loads(row["text"])["cut_off"] if answer == ("peers", 200) else []:
            if peer["key"] not in hostile:
                yield "fair", row
            if peer["bad_pieces"] > 20:
                yield "cut-off", row
        if row["what"] == "testimony" and row.get("invalid") and row["from"] < MEMBERS:
            yield "clean", row
        if row["what"] == "settled" and row["seconds"] > 60:
            yield "catch-up", row
        if row["what"] == "crashed":
            yield "no crash", row


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    binary, out = Path(sys.argv[1]).resolve(), Path(sys.argv[3])
    story = {"large": large, "heavy": heavy, "tallies": tallies}[sys.argv[2]]
    flags = ["--producers=2", "--any-height", "--trusted"] if story is tallies else [f"--max-block-size={LARGEST}"] * (story is large)
    out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, ThreadPoolExecutor(32) as pool:
        net = Recorded(binary, Path(folder), ["polluter", "rare-polluter", "last-polluter"] * (story is heavy), *flags)
        hostile = {key for node in net.kinds for key in re.findall(r'^key = "(\w+)"', (net.home(node) / "entry").read_text(), re.MULTILINE)}
        clients = [pool.submit(net.follow, node) for node in net.honest]
        clients += [pool.submit(net.probe, node, story is not tallies) for node in net.honest]
        try:
            net.revive(net.honest)
            time.sleep(5)
            story(net, pool)
        finally:
            net.is_over.set()
            for node, process in net.processes.items():
                if process.poll() is not None:
                    net.note("crashed", int(node))
            net.stop(list(net.processes), signal.SIGKILL)
            for file in net.folder.glob("*.jsonl"):
                net.rows += [json.loads(line) | {"what": "testimony", "node": 0, "disk": 0} for line in file.read_text().split("\n")[:-1]]
            for file in net.folder.glob("*.log"):
                shutil.copy(file, out)
            (out / "record.jsonl").write_text("".join(json.dumps(row) + "\n" for row in net.rows))
            print(dict(Counter(f"{row['what']} {row.get('status', '')}".strip() for row in net.rows)))
            broken = list(breaches(net.rows, hostile))
            for promise, row in dict(reversed(broken)).items():
                print(f"{promise}: BROKE {sum(name == promise for name, _ in broken)} times, first at {str(row)[:400]}")
        for client in clients:
            client.result()
    assert not hostile or any(row["what"] == "lift" for row in net.rows), "no polluter was caught"
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
