#!/usr/bin/env python3
"""Runs real nodes that get no block, and prints what one costs: CPU, wake-ups and datagrams.

    unshare --net scripts/idle.py target/release/rhizome [NODES [BLOCKS]]

It needs root, `ip` and `nft`, and a network namespace of its own, where it drops 30 % of the datagrams.
BLOCKS small blocks are published beforehand, since a node that holds a window has more to review.
Of over 64 nodes, those that are no witnesses are listed apart, since a large network is made of those.
"""

import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PORT = 25000
SEATS = 64
SETTLE_S = 15
# One regular read of the witnesses falls into this time.
MEASURE_S = 30
RULES = """
table ip idle {
    set sent { type inet_service; flags dynamic; counter; }
    set received { type inet_service; flags dynamic; counter; }
    chain arriving {
        type filter hook input priority 0
        meta l4proto udp update @sent { udp sport }
        meta l4proto udp numgen random mod 100 < 30 drop
        meta l4proto udp update @received { udp dport }
    }
}
"""


def run(*command: str, text: str = "") -> str:
    return subprocess.run(command, input=text, check=True, capture_output=True, text=True).stdout


def datagrams(name: str) -> dict[int, int]:
    """The count in one of the rules' sets, by node."""
    listed = json.loads(run("nft", "-j", "list", "set", "ip", "idle", name))["nftables"][1]["set"]
    return {entry["elem"]["val"] - PORT: entry["elem"]["counter"]["packets"] for entry in listed["elem"]}


def meters(pids: list[int]) -> list[tuple[float, ...]]:
    """Each node's totals so far: ms of CPU, wake-ups, and datagrams sent and received."""
    sent, received, rows = datagrams("sent"), datagrams("received"), list[tuple[float, ...]]()
    for node, pid in enumerate(pids):
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        cpu_ms = sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e6
        statuses = "".join((thread / "status").read_text() for thread in threads)
        wake_ups = sum(map(int, re.findall(r"\nvoluntary_ctxt_switches:\s+(\d+)", statuses)))
        rows.append((cpu_ms, wake_ups, sent[node], received[node]))
    return rows


def is_ready(node: int) -> bool:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/readyz", timeout=5):
            return True
    except OSError:
        return False


def wait_until_ready(count: int) -> None:
    deadline = time.monotonic() + 120
    while not all(map(is_ready, range(count))):
        if time.monotonic() > deadline:
            sys.exit("the nodes are not all ready after two minutes")
        time.sleep(1)


def measure(pids: list[int]) -> None:
    time.sleep(SETTLE_S)
    before, began = meters(pids), time.monotonic()
    time.sleep(MEASURE_S)
    scale = 2 / (time.monotonic() - began)
    rows = [[(b - a) * scale for a, b in zip(old, new, strict=True)] for old, new in zip(before, meters(pids), strict=True)]
    # A witness gets the most datagrams.
    rows.sort(key=lambda row: row[3])
    print(f"{sum(map(is_ready, range(len(pids))))} of {len(pids)} are ready. The median one, in 2 s:")
    for name, group in [("witness", rows[-SEATS:]), ("other", rows[:-SEATS])]:
        if group:
            cpu_ms, wake_ups, sent, received = map(statistics.median, zip(*group, strict=True))
            print(f"{name:8} {cpu_ms:5.1f} ms of CPU, {wake_ups:4.0f} wake-ups, {sent:4.0f} sent, {received:4.0f} received")


def main() -> None:
    binary, count = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 100
    blocks = int(sys.argv[3]) if len(sys.argv) > 3 else 0
    if [link["ifname"] for link in json.loads(run("ip", "-j", "link", "show", "up")) if link]:
        sys.exit("run this under `unshare --net`")
    run("ip", "link", "set", "lo", "up")
    run("nft", "-f", "-", text=RULES)
    with tempfile.TemporaryDirectory() as directory:
        addresses = Path(directory, "addresses")
        addresses.write_text("".join(f"127.1.{node // 250}.{node % 250 + 1}:{PORT + node}\n" for node in range(count)))
        run(binary, "init", "--dir", directory, "--addresses", str(addresses))
        nodes: list[subprocess.Popen[bytes]] = []
        try:
            for node in range(count):
                config, api = f"{directory}/node-{node}/rhizome.toml", f"127.0.0.1:{PORT + node}"
                nodes.append(subprocess.Popen([binary, "run", "--config", config, "--api", api], stderr=subprocess.DEVNULL))
            wait_until_ready(count)
            producer = ["--config", f"{directory}/node-0/rhizome.toml", "--api", f"127.0.0.1:{PORT}"]
            for block in range(blocks):
                run(binary, "publish", *producer, "-", text=f"{block:1000}")
            measure([process.pid for process in nodes])
        finally:
            for process in nodes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
