#!/usr/bin/env python3
"""Times a node's features through HTTP, the commands and the Python client, and prints the medians in ms.

    interfaces.py BINARY

Four members and an open follower run on loopback with no loss. `cargo bench -p rhizome-transport` times the Rust interface.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "examples"))
from client import Node  # type: ignore[import-not-found]

SIZES = {"1 B": 1, "37 kB": 37_000, "3 MiB": 3 << 20, "100 MiB": 100 << 20}
PRODUCER, READER, FOLLOWER = 0, 3, 4
REPEATS = 3
PATIENCE_SECONDS = 120


class Network:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.host = f"127.{random.randrange(130, 230)}.{random.randrange(256)}.1"
        self.heights = itertools.count(1)

    def address(self, node: int) -> str:
        return f"{self.host}:{27600 + node}"

    def home(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def run(self, *words: object) -> bytes:
        return subprocess.run([self.binary, *map(str, words)], cwd=self.folder, stdout=subprocess.PIPE, check=True).stdout

    def command(self, node: int, *words: object) -> bytes:
        return self.run(*words, "--api", self.address(node))

    def publish(self, file: Path, height: int) -> None:
        """A large block on busy cores may take longer than the command waits."""
        for _ in range(5):
            with contextlib.suppress(subprocess.CalledProcessError):
                self.command(PRODUCER, "publish", file, "--height", height)
                return
        raise TimeoutError(f"block {height} is not published")

    def python(self, node: int) -> Node:
        return Node(self.address(node), patience=PATIENCE_SECONDS)

    def http(self, node: int, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> bytes:
        token = (self.home(node) / "data/api-token").read_text().strip()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            with contextlib.closing(http.client.HTTPConnection(self.address(node), timeout=PATIENCE_SECONDS)) as connection:
                connection.request("GET" if body is None else "PUT", path, body, {"Authorization": f"Bearer {token}", **(headers or {})})
                answer = connection.getresponse()
                status, text = answer.status, answer.read()
            if status < 300:
                return text
            assert status == 503 and time.monotonic() < deadline, (path, status, text)
            time.sleep(0.01)

    def enter(self, height: int) -> None:
        for node in range(FOLLOWER):
            self.python(node).set_position(height)


@contextlib.contextmanager
def started(binary: Path, *flags: str) -> Iterator[Network]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        network = Network(binary, Path(folder))
        (network.folder / "addresses").write_text("\n".join(map(network.address, range(FOLLOWER))))
        network.run("init", "--dir", ".", "--addresses", "addresses", "--max-block-size", 128 << 20, *flags)
        network.home(FOLLOWER).mkdir()
        network.run("keygen", "--out", network.home(FOLLOWER) / "node.key", "--hidden")
        own = f'listen = "{network.address(FOLLOWER)}"\napi = "{network.address(FOLLOWER)}"\nbootstrap = ["{network.address(1)}"]\n'
        (network.home(FOLLOWER) / "rhizome.toml").write_text(f'key = "node.key"\nroster = "../roster.toml"\ndata_dir = "data"\n{own}')
        for node in range(FOLLOWER + 1):
            settings = network.home(node) / "rhizome.toml"
            settings.write_text("open_followers = 1\n" * (node != FOLLOWER) + settings.read_text())
            process = stack.enter_context(subprocess.Popen([binary, "run", "--config", settings, "--log", "error"]))
            stack.callback(process.terminate)
        time.sleep(2)
        network.enter(1)
        network.python(PRODUCER).set_highest_signed(0)
        for node in range(FOLLOWER):
            network.http(node, "/readyz")
        yield network


def timed(call: Callable[[], object], wanted: bytes | None = None) -> float:
    start = time.perf_counter()
    answer = call()
    ms = (time.perf_counter() - start) * 1000
    assert wanted is None or answer == wanted
    return ms


def time_block(network: Network, interface: str, size: int) -> dict[str, float]:
    height, block, file = next(network.heights), os.urandom(size), network.folder / "block"
    file.write_bytes(block)
    network.enter(height)
    path, last = f"/v1/blocks/{height}", range(size - 1, size)
    put: Callable[[], object] = {
        "HTTP": lambda: network.http(PRODUCER, path, block),
        "command": lambda: network.publish(file, height),
        "Python": lambda: network.python(PRODUCER).publish(height, block),
    }[interface]
    start = time.perf_counter()
    times = {"publish": timed(put)}
    name = json.loads(network.http(PRODUCER, "/v1/published"))[-1]
    for node, who in ((READER, "a member"), (FOLLOWER, "an open follower")):
        network.http(node, f"{path}?hash={name['hash']}", headers={"Range": "bytes=0-0"})
        times[f"from the start until {who} has it"] = (time.perf_counter() - start) * 1000
    get: Callable[[], object] = {
        "HTTP": lambda: network.http(READER, path),
        "command": lambda: network.command(READER, "get", height),
        "Python": lambda: network.python(READER).block(height),
    }[interface]
    get_last: Callable[[], object] | None = {
        "HTTP": lambda: network.http(READER, path, headers={"Range": f"bytes={last.start}-"}),
        "Python": lambda: network.python(READER).block(height, part=last),
    }.get(interface)
    times["get"] = timed(get, block)
    return times | ({"get the last byte": timed(get_last, block[-1:])} if get_last else {})


def time_blocks(network: Network, title: str) -> None:
    print(f"\n| {title} | Interface | {' | '.join(SIZES)} |")
    interfaces = ("HTTP", "command", "Python")
    times: dict[tuple[str, str], dict[int, list[float]]] = {}
    for size, _, interface in itertools.product(SIZES.values(), range(REPEATS), interfaces):
        for what, ms in time_block(network, interface, size).items():
            times.setdefault((what, interface), {}).setdefault(size, []).append(ms)
    for (what, interface), by_size in sorted(times.items()):
        print(f"| {what} | {interface} | {' | '.join(f'{statistics.median(ms):.1f}' for ms in by_size.values())} |", flush=True)


def time_calls(network: Network) -> None:
    node = network.python(PRODUCER)
    roster, key, firsts = node.roster(), node.status()["key"], itertools.count(2, 30_000)

    def leaders(count: int) -> bytes:
        return json.dumps({"first_height": next(firsts), "leaders": [key] * count}).encode()

    calls: dict[str, Callable[[], object]] = {
        "network | HTTP": lambda: network.http(PRODUCER, "/v1/network"),
        "network | command": lambda: network.command(PRODUCER, "network"),
        "network | Python": node.network,
        "set the format | HTTP": lambda: network.http(PRODUCER, "/v1/format", b'{"format": 1, "from_height": 9, "force": true}'),
        "set the format | command": lambda: network.command(PRODUCER, "format", 1, "--from-height", 10, "--force"),
        "set the format | Python": lambda: node.set_format(1, 11, force=True),
        "name one leader | HTTP": lambda: network.http(PRODUCER, "/v1/leaders", json.dumps({"first_height": 1, "leaders": [key]}).encode()),
        "name one leader | Python": lambda: node.set_leaders(1, [key]),
        "name 10,000 leaders | HTTP": lambda: network.http(PRODUCER, "/v1/leaders", leaders(10_000)),
        "name 10,000 leaders | Python": lambda: node.set_leaders(next(firsts), [key] * 10_000),
        "sift a roster | HTTP": lambda: network.http(PRODUCER, f"/v1/roster?sift=true&seed={'00' * 32}", roster.encode()),
        "sift a roster | Python": lambda: node.set_roster(roster, sift_with=bytes(32)),
    }
    print("\n| Call | Interface | ms |")
    for what, call in calls.items():
        print(f"| {what} | {statistics.median(timed(call) for _ in range(REPEATS)):.1f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    with started(binary, "--producers", "4", "--given-leaders") as network:
        time_calls(network)
    with started(binary) as network:
        time_blocks(network, "With witnesses")
    with started(binary, "--host-finality") as network:
        time_blocks(network, "Under the host's finality")


if __name__ == "__main__":
    main()
