#!/usr/bin/env python3
"""Measures how many MB/s of verified blocks real relays carry, on loopback at an MTU of 1,500.

    scripts/relays.py target/release/rhizome --relays 4
    scripts/relays.py target/release/rhizome --relays 3 --cores 8 --mesh

A chain is a producer, the relays and a last node, each pinned only to the next. In a mesh the producer and the relays
are all pinned to each other, so a relay has as many parents as there are relays. Each relay gets cores of its own from
those that the script may use, and the others share the rest. Every node must deliver every block with the producer's
hash, and the last node's bytes are compared with those that were published. The last line is the figure.
"""

import argparse
import itertools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from pathlib import Path

PATIENCE_S = 20.0
# Idle nodes find their lines' rates in this time.
SEARCH_S = 4.0
WARMUP_S = 2.0


@dataclass
class Node:
    home: Path
    port: int
    pid: int = 0
    # The hash of each height that was delivered.
    hashes: dict[int, str] = field(default_factory=dict)
    delivered: threading.Condition = field(default_factory=threading.Condition)

    def call(
        self, method: str, path: str, body: memoryview | None = None
    ) -> tuple[int, bytes]:
        with closing(
            HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE_S)
        ) as connection:
            connection.request(method, path, body)
            answer = connection.getresponse()
            return answer.status, answer.read()

    def await_ready(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            with suppress(OSError):
                if self.call("GET", "/readyz")[0] == 200:
                    return
            time.sleep(0.1)
        sys.exit(f"{self.home.name} is not ready:\n{(self.home / 'log').read_text()}")

    def watch(self) -> None:
        with (
            closing(HTTPConnection("127.0.0.1", self.port)) as connection,
            suppress(OSError, HTTPException),
        ):
            connection.request("GET", "/v1/deliveries")
            for line in connection.getresponse():
                if line.startswith(b"data:") and "hash" in (
                    event := json.loads(line[5:])
                ):
                    with self.delivered:
                        self.hashes[event["height"]] = event["hash"]
                        self.delivered.notify_all()

    def await_hash(self, height: int) -> str | None:
        with self.delivered:
            return self.delivered.wait_for(lambda: self.hashes.get(height), PATIENCE_S)

    def metrics(self) -> dict[str, float]:
        lines = [
            line.rsplit(" ", 1)
            for line in self.call("GET", "/metrics")[1].decode().splitlines()
        ]
        return {
            name.removeprefix("rhizome_"): float(value)
            for name, value in lines
            if not name.startswith("#")
        }

    def cpu_ns(self) -> Counter[str]:
        """The time for which the threads of each name have run."""
        times: Counter[str] = Counter()
        for task in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):
                times[(task / "comm").read_text().strip()] += int(
                    (task / "schedstat").read_text().split()[0]
                )
        return times

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def lay_out(options: argparse.Namespace, directory: Path) -> list[Node]:
    """Only the producer has an address in the roster, so pins are the only links."""

    def rhizome(*words: object) -> str:
        return subprocess.run(
            [options.binary, *map(str, words)],
            capture_output=True,
            text=True,
            check=True,
        ).stdout

    port = random.randrange(20_000, 30_000)
    nodes = [
        Node(directory / f"node-{index}", port + index)
        for index in range(options.relays + (1 if options.mesh else 2))
    ]
    (directory / "addresses").write_text(f"127.0.0.1:{port}\n")
    rhizome(
        "init",
        "--dir",
        directory,
        "--addresses",
        directory / "addresses",
        "--max-block-size",
        options.block_size,
    )
    for node in nodes[1:]:
        node.home.mkdir()
        (node.home / "entry").write_text(
            rhizome("keygen", "--out", node.home / "node.key", "--hidden")
        )
        rhizome(
            "roster",
            "admit",
            "--roster",
            directory / "roster.toml",
            "--stake",
            0,
            node.home / "entry",
        )
    pins = [
        rhizome(
            "keygen",
            "--existing",
            node.home / "node.key",
            "--pin",
            "--address",
            f"127.0.0.1:{node.port}",
        )
        for node in nodes
    ]
    for index, node in enumerate(nodes):
        lines = [
            'key = "node.key"',
            'roster = "../roster.toml"',
            'data_dir = "data"',
            "api_open = true",
        ]
        lines += [
            f'listen = "127.0.0.1:{node.port}"',
            "retain_blocks = 64",
            "publish_copies = 0",
            *options.set,
        ]
        reach = len(nodes) if options.mesh else 1
        lines += [
            pin for other, pin in enumerate(pins) if 0 < abs(other - index) <= reach
        ]
        (node.home / "rhizome.toml").write_text("\n".join(lines))
    return nodes


def deal_cores(relays: int, each: int, is_mesh: bool) -> list[list[int]]:
    """The cores of each node, and then the script's. It shares those of a chain's last node, or of a mesh's producer."""
    cores = sorted(os.sched_getaffinity(0))
    ends = cores[relays * each :]
    if len(ends) < 2:
        sys.exit(
            f"{relays} relays of {each} cores and two ends need more than {len(cores)} cores"
        )
    first, last = (
        (ends, ends)
        if len(ends) < 8 or is_mesh
        else (ends[: len(ends) // 2], ends[len(ends) // 2 :])
    )
    own = [cores[relay * each :][:each] for relay in range(relays)]
    return [first, *own, last] if is_mesh else [first, *own, last, last]


class Publisher:
    """Uploads blocks in the order of their heights, each without waiting for the answer to the last."""

    def __init__(self, producer: Node, size: int) -> None:
        self.port, self.size = producer.port, size
        self.noise = memoryview(os.urandom(size + 1_000_000))
        self.heights, self.in_order = itertools.count(1), threading.Lock()

    def publish(self) -> tuple[int, memoryview, str, float]:
        """Returns the height, the bytes and the hash of a block that was taken, and when its upload began."""
        deadline, answer = time.monotonic() + PATIENCE_S, b""
        while time.monotonic() < deadline:
            connection = HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE_S)
            # A producer that is behind may hang up before it has read the block.
            with closing(connection), suppress(ConnectionError):
                with self.in_order:
                    # Each block begins a byte further on, so no piece of one is a piece of another.
                    height, began = next(self.heights), time.monotonic()
                    block = self.noise[height : height + self.size]
                    connection.request("PUT", f"/v1/blocks/{height}", block)
                response = connection.getresponse()
                answer = response.read()
                if response.status in (201, 202):
                    return height, block, str(json.loads(answer)["hash"]), began
            print(f"height {height} was not taken: {answer!r}", file=sys.stderr)
            time.sleep(0.05)
        sys.exit("the producer takes no block")


def check(nodes: list[Node], height: int, block: memoryview, signed: str) -> float:
    """Checks a block's deliveries, and returns when the last was seen."""
    for node in nodes:
        if node.await_hash(height) != signed:
            log = (node.home / "log").read_text()
            sys.exit(f"{node.home.name} did not deliver height {height}:\n{log}")
    ended = time.monotonic()
    read = nodes[-1].call("GET", f"/v1/blocks/{height}")[1]
    if len(read) != len(block) or not read.startswith(block):
        sys.exit(f"the last node has other bytes at height {height}: {read[:200]!r}")
    return ended


def measure(options: argparse.Namespace, nodes: list[Node]) -> None:
    publisher = Publisher(nodes[0], options.block_size)
    time.sleep(SEARCH_S)
    start = time.monotonic() + WARMUP_S
    end = start + options.seconds

    def client() -> list[float]:
        latencies = []
        while time.monotonic() < end:
            height, block, signed, began = publisher.publish()
            ended = check(nodes[1:], height, block, signed)
            if start <= ended < end:
                latencies.append(1000 * (ended - began))
        return latencies

    with ThreadPoolExecutor(options.in_flight) as pool:
        clients = [pool.submit(client) for _ in range(options.in_flight)]
        time.sleep(start - time.monotonic())
        before = [node.cpu_ns() for node in nodes]
        if options.beside:
            subprocess.run(options.beside.format(nodes=nodes), shell=True, check=False)
        time.sleep(max(0, end - time.monotonic()))
        spent = [
            node.cpu_ns() - earlier for node, earlier in zip(nodes, before, strict=True)
        ]
        latencies = [latency for done in clients for latency in done.result()]
    blocks = len(latencies)
    print(
        f"ms to the last node: median {statistics.median(latencies):.0f}, most {max(latencies):.0f}"
    )
    for node, threads in zip(nodes, spent, strict=True):
        parts = ", ".join(
            f"{name} {ns / 1e6 / blocks:.1f}" for name, ns in threads.most_common(6)
        )
        cores, each = (
            threads.total() / 1e9 / options.seconds,
            threads.total() / 1e6 / blocks,
        )
        metrics = node.metrics()
        mbit = metrics["uplink_bits_per_second"] / 1e6
        came, went = (
            metrics[f"datagrams_{way}_total"] / len(nodes[-1].hashes)
            for way in ("received", "sent")
        )
        print(
            f"{node.home.name}: {mbit:.0f} Mbit/s, {cores:.2f} cores, {node.peak_mib()} MiB,",
            f"{metrics['socket_drops_total']:.0f} socket drops, {metrics['stalls_total']:.0f} stalls;",
            f"a block: {came:.0f} datagrams in, {went:.0f} out, {each:.1f} ms: {parts}",
        )
    print(
        f"{blocks * options.block_size / options.seconds / 1e6:.0f} MB/s in {blocks} blocks"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--relays", type=int, default=1)
    parser.add_argument("--cores", type=int, default=4, help="of each relay")
    parser.add_argument("--mesh", action="store_true", help="and not a chain")
    parser.add_argument("--block-size", type=int, default=8 << 20)
    parser.add_argument(
        "--in-flight", type=int, default=8, help="blocks on their way at once"
    )
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument(
        "--dir", default="/dev/shm", help="for the nodes' data; by default in memory"
    )
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="LINE",
        help="of each node's settings",
    )
    parser.add_argument(
        "--beside",
        metavar="COMMAND",
        help="such as 'perf record -p {nodes[1].pid} sleep 3'",
    )
    options = parser.parse_args()
    with ExitStack() as stack:
        nodes = lay_out(
            options,
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))),
        )
        *dealt, rest = deal_cores(options.relays, options.cores, options.mesh)
        for node, cores in zip(nodes, dealt, strict=True):
            os.sched_setaffinity(0, cores)
            log = stack.enter_context((node.home / "log").open("w"))
            command = [options.binary, "run", "--config", node.home / "rhizome.toml"]
            process = stack.enter_context(
                subprocess.Popen(command, stdout=log, stderr=log)
            )
            stack.callback(process.kill)
            node.pid = process.pid
        os.sched_setaffinity(0, rest)
        for node in nodes:
            node.await_ready()
            threading.Thread(target=node.watch, daemon=True).start()
        measure(options, nodes)


if __name__ == "__main__":
    main()
