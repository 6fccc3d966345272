#!/usr/bin/env python3
"""Upgrades three real networks of 0.5.0 by the changelog's steps, and checks that they lose nothing.

    release_upgrade.py OLD_BINARY NEW_BINARY

Each has six public members, a hidden producer behind two sentries, a follower and a polluter that is cut off.
The hidden producer signs alone, or shares every height with one that it trusts, or takes turns with two others.
One of those has a remote signer.
It needs no root, and takes the old release's Python client from git's history.
"""

import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

OLD_COMMIT = "a8bd9de4"
HIDDEN, SENTRIES, VICTIM, EMPTIED, POLLUTER, FOLLOWER = 0, (3, 4), 5, 6, 7, 8
WITH_SIGNER = 2
HONEST = [0, 1, 2, 3, 4, 5, 6, 8]
SIZES = [300_000, 1, 8 << 20, 5_000, 1 << 20]
PATIENCE_SECONDS = 90
# By the number of producers.
SCHEDULES = {1: "", 2: 'schedule = "any"\npositions = "trusted"', 3: 'schedule = { turns = { length = 1 } }\npositions = "given"'}


def run(*command: object, check: bool = True) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)
    assert done.returncode == 0 or not check, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout if check else done.stdout + done.stderr


def eventually(what: str, is_so: Callable[..., object], *arguments: object) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so(*arguments):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


def prepend(file: Path, line: str) -> None:
    file.write_text(f"{line}\n{file.read_text()}")


class Network:
    def __init__(self, folder: Path, old: Path, producers: int) -> None:
        self.folder, self.producers, self.roster = folder, producers, folder / "roster.toml"
        self.host = f"127.{130 + producers}.{random.randrange(256)}.1"
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        self.blocks: dict[int, bytes] = {}
        entries = ['network = "upgraded"', SCHEDULES[producers]]
        for node in range(FOLLOWER + 1):
            self.home(node).mkdir(parents=True)
            flags = ["--hidden"] if node == HIDDEN else ["--address", self.address(node)]
            entries.append(run(old, "keygen", "--out", self.home(node) / "node.key", *flags, *["--producer"] * (node < producers)))
            address = self.address(node)
            files = 'key = "node.key"\nroster = "../roster.toml"\ndata_dir = "data"\n'
            self.config(node).write_text(f'{files}listen = "{address}"\napi = "{address}"\n')
            if node == WITH_SIGNER and node < producers:
                entries[-1] += run(old, "keygen", "--signer", "--out", self.home(node) / "signer.key")
                prepend(self.config(node), f'signer = "unix:{folder}/socket"')
        self.roster.write_text("\n".join(entries[:-1]))
        run(old, "signer", "--roster", self.roster, "--record", folder / "record", "--init", 0)
        for pair in [(HIDDEN, SENTRIES[0]), (HIDDEN, SENTRIES[1]), (FOLLOWER, 1), (FOLLOWER, 2)]:
            for node, peer in (pair, pair[::-1]):
                flags = [] if peer in (HIDDEN, FOLLOWER) else ["--address", self.address(peer)]
                with self.config(node).open("a") as config:
                    config.write(run(old, "keygen", "--existing", self.home(peer) / "node.key", "--pin", *flags))

    def home(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def config(self, node: int) -> Path:
        return self.home(node) / "rhizome.toml"

    def data(self, node: int) -> Path:
        return self.home(node) / "data"

    def address(self, node: int) -> str:
        return f"{self.host}:{27500 + node}"

    def spawn(self, name: int | str, *command: object) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)

    def start(self, binary: Path, nodes: Iterable[int]) -> None:
        for node in nodes:
            if node == WITH_SIGNER and node < self.producers:
                self.stop({"signer"} & self.processes.keys())
                files = ["--roster", self.roster, "--record", self.folder / "record", "--key", self.home(node) / "signer.key"]
                self.spawn("signer", binary, "signer", *files, "--listen", f"unix:{self.folder}/socket")
            self.spawn(node, binary, "run", "--config", self.config(node))

    def stop(self, names: Iterable[int | str], by: int = signal.SIGTERM) -> None:
        stopping = [self.processes.pop(name) for name in names]
        for process in stopping:
            process.send_signal(by)
        for process in stopping:
            process.wait(PATIENCE_SECONDS)

    def call(self, node: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """A PUT if there is a body, and only then with the token. The status is 0 while the node is down."""
        token = self.data(node) / "api-token"
        headers = {"Authorization": f"Bearer {token.read_text().strip()}"} if body and token.exists() else {}
        connection = http.client.HTTPConnection(self.address(node), timeout=30)
        try:
            connection.request("PUT" if body else "GET", path, body, headers)
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def final(self, node: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (answer := self.call(node, path, body))[0] in (0, 503):
            assert time.monotonic() < deadline, f"node {node}, {path}: {answer}"
            time.sleep(0.1)
        return answer

    def read(self, node: int, path: str) -> Any:
        return json.loads(self.final(node, path)[1])

    def cut_offs(self, node: int) -> list[str]:
        return [peer["key"] for peer in self.read(node, "/v1/peers")["cut_off"]]

    def names(self, node: int) -> set[str]:
        """What programs read by name: metrics, their labels, and the fields of the status and of a neighbour."""
        metrics = self.final(node, "/metrics")[1].decode()
        names = set(re.findall(r"^# TYPE (.*)", metrics, re.MULTILINE))
        for metric, labels in re.findall(r"^(\w+)\{(.*)\}", metrics, re.MULTILINE):
            names |= {f"{metric}.{label}" for label in re.findall(r'(\w+)="', labels)}
        names |= {f"status.{field}" for field in self.read(node, "/v1/status")}
        return names | {f"peer.{field}" for field in self.read(node, "/v1/peers")["neighbours"][0]}

    def put(self, height: int, block: bytes) -> int:
        """Puts the block at the same producer each time: the first that may sign it, in an order that turns with the height."""
        answers = (self.final(node, f"/v1/blocks/{height}", block)[0] for node in self.in_turn(height))
        return next(status for status in answers if status != 403)

    def in_turn(self, height: int) -> list[int]:
        return [(height + step) % self.producers for step in range(self.producers)]

    def signs_no_height_again(self) -> None:
        for height in self.blocks:
            answers = {self.final(node, f"/v1/blocks/{height}", b"another block")[0] for node in self.in_turn(height)}
            assert answers - {403} in ({409}, {410}, {409, 410}), f"height {height} is signed again: {answers}"

    def next_block(self) -> tuple[int, bytes]:
        height = len(self.blocks) + 1
        for node in HONEST:
            if "given" in SCHEDULES[self.producers] and node in self.processes:
                assert self.final(node, "/v1/position", json.dumps({"height": height}).encode())[0] == 204
        self.blocks[height] = os.urandom(SIZES[(height - 1) % len(SIZES)])
        return height, self.blocks[height]

    def publish(self, count: int) -> None:
        for _ in range(count):
            assert self.put(*self.next_block()) in (200, 201)

    def has_every_block(self, node: int) -> None:
        for height, block in self.blocks.items():
            status, body = self.final(node, f"/v1/blocks/{height}")
            assert (status, body) == (200, block), f"node {node}, height {height}: {status} {body[:200]!r}"

    def events(self, binary: Path, node: int, count: int, *flags: str) -> list[tuple[str, int, str]]:
        lines = run(binary, "watch", "--count", count, "--api", self.address(node), *flags).splitlines()
        return [(event["cursor"], event["height"], event["hash"]) for event in map(json.loads, lines)]


def make_history(network: Network, old: Path) -> None:
    """The victim first runs while only the polluter has block 1, and so is sure to cut it off."""
    others = [node for node in HONEST if node != VICTIM]
    network.start(old, others)
    network.spawn(POLLUTER, old, "peer", "--kind", "polluter", "--records", os.devnull, "--config", network.config(POLLUTER))
    # A node listens before it has made its token, so an earlier `PUT` would go without one.
    for node in others:
        network.final(node, "/livez")
    network.publish(1)
    time.sleep(3)
    network.stop(others)
    network.start(old, [VICTIM])
    eventually("the polluter is cut off", network.cut_offs, VICTIM)
    network.stop([POLLUTER])
    network.start(old, others)
    network.publish(11)
    for node in HONEST:
        network.has_every_block(node)


def add_genesis(network: Network, binary: Path) -> None:
    statuses = "".join(run(binary, "status", "--config", network.config(node)) for node in HONEST)
    (genesis,) = set(re.findall(r"^genesis = .*", statuses, re.MULTILINE))
    prepend(network.roster, genesis)
    for node in HONEST:
        run(binary, "reload", "--config", network.config(node))


def widen_the_pieces(network: Network, new: Path) -> None:
    roster = network.roster.read_text()
    for node, line in enumerate(re.findall(r"^generators = .*", roster, re.MULTILINE)):
        entry = run(new, "keygen", "--existing", network.home(node) / "node.key", "--producer")
        (wider,) = re.findall(r"^generators = .*", entry, re.MULTILINE)
        assert len(wider) > len(line)
        roster = roster.replace(line, wider)
    network.roster.write_text(roster)
    for node in reversed(HONEST):
        run(new, "reload", "--config", network.config(node))


def follow_the_steps(network: Network, new: Path) -> None:
    last = f"/v1/blocks/{len(network.blocks)}"
    for node in HONEST:
        assert "will be migrated" in run(new, "config", "check", "--config", network.config(node))
    for node in HONEST:
        network.stop([node], signal.SIGKILL if node % 3 == 0 else signal.SIGTERM)
        network.start(new, [node])
        time.sleep(0.5)
        midway = [network.call(asked, last)[0] for asked in HONEST]
        assert set(midway) <= {0, 200, 503}, f"the last block is denied midway: {midway}"
    for node in HONEST:
        assert network.final(node, "/readyz")[0] == 200


def play(network: Network, old: Path, new: Path, client: Path) -> None:
    saved = network.folder / "saved"
    network.spawn("client", sys.executable, client, network.address(FOLLOWER), "follow", saved)
    make_history(network, old)
    add_genesis(network, old)
    seen = len(network.blocks)
    events = {node: network.events(old, node, seen) for node in HONEST}
    cut_offs = {node: network.cut_offs(node) for node in HONEST}
    names, old_roster = network.names(1), network.roster.read_text()
    # The upgrade begins as soon as this block is confirmed, whoever still lacks it.
    network.publish(1)

    follow_the_steps(network, new)
    network.signs_no_height_again()
    for height, block in network.blocks.items():
        assert network.put(height, block) == 200, f"block {height} is no longer confirmed"
    network.publish(3)
    widen_the_pieces(network, new)
    network.publish(3)
    for node in HONEST:
        network.has_every_block(node)
        assert network.cut_offs(node) == cut_offs[node], f"node {node} has other cut-offs"
        assert network.events(new, node, seen) == events[node], f"node {node} tells another history"
        later = network.events(old, node, len(network.blocks) - seen, "--after", events[node][-1][0])
        assert sorted(height for _, height, _ in later) == list(network.blocks)[seen:], f"node {node} resumes with {later}"
    assert not (gone := names - network.names(1)), f"these names are gone: {gone}"

    emptied = [EMPTIED, HIDDEN]
    network.stop(emptied)
    for node in emptied:
        shutil.rmtree(network.data(node))
        network.start(new, [node])
        network.final(node, "/livez")
    eventually("the emptied producer is outdated", lambda: network.read(HIDDEN, "/v1/status")["outdated"])
    assert network.final(HIDDEN, "/v1/highest-signed", json.dumps({"height": len(network.blocks)}).encode())[0] == 204
    network.signs_no_height_again()

    height, block = network.next_block()
    (network.folder / "block").write_bytes(block)
    said = ""
    for node in network.in_turn(height):
        token = f"RHIZOME_API_TOKEN_FILE={network.data(node) / 'api-token'}"
        said += run("env", token, sys.executable, client, network.address(node), "publish", height, network.folder / "block", check=False)
        if f'"height": {height}' in said:
            break
    else:
        raise AssertionError(f"the old client cannot publish: {said}")
    for node in HONEST:
        network.has_every_block(node)

    def lines() -> list[str]:
        return re.findall(r"^(?:saved|missed|error).*|cursor_\w+", (network.folder / "client.log").read_text(), re.MULTILINE)

    eventually("the old client has every block", lambda: len(lines()) >= len(network.blocks))
    assert sorted(lines()) == sorted(f"saved {height}" for height in network.blocks), lines()
    assert all((saved / str(height)).read_bytes() == block for height, block in network.blocks.items())

    network.stop(HONEST)
    network.roster.write_text(old_roster)
    assert "format" in run(old, "run", "--config", network.config(VICTIM), check=False), "the old release must refuse a migrated directory"


def upgrade(work: Path, old: Path, new: Path, producers: int) -> None:
    network = Network(work / f"producers-{producers}", old, producers)
    try:
        play(network, old, new, work / "examples/client.py")
    finally:
        network.stop(list(network.processes), signal.SIGKILL)
    print(f"producers: {producers}; {len(HONEST)} nodes have all {len(network.blocks)} blocks, and their cursors and cut-offs", flush=True)


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    old, new = (Path(path).resolve() for path in sys.argv[1:])
    work = Path(tempfile.mkdtemp(prefix="rhizome-upgrade-"))
    print(f"A failure leaves its logs in {work}", flush=True)
    run("git", "-C", Path(__file__).resolve().parents[1], "archive", "-o", work / "old.tar", OLD_COMMIT, "examples")
    run("tar", "-xf", work / "old.tar", "-C", work)
    with ThreadPoolExecutor() as pool:
        for outcome in [pool.submit(upgrade, work, old, new, producers) for producers in SCHEDULES]:
            outcome.result()
    shutil.rmtree(work)
    print("passed")


if __name__ == "__main__":
    main()
