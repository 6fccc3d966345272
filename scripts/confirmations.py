#!/usr/bin/env python3
"""Times a producer's 201, and its first signing after a start, on real processes.

    scripts/confirmations.py target/release/rhizome 24

The 201 is timed on a devnet of so many nodes with 30 % loss and intercontinental delays, whose own report gives
the p99, bytes and CPU. The start is timed on loopback, with all other nodes up and with one down.
"""

import http.client
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

# Each node's token, by its address.
TOKENS: dict[str, str] = {}


def put(api, height, body):
    try:
        connection = http.client.HTTPConnection(api, timeout=30)
        connection.request("PUT", f"/v1/blocks/{height}", body, {"Authorization": f"Bearer {TOKENS.get(api)}"})
        answer = connection.getresponse()
        if answer.status == 401:
            # This script has started the node, so it trusts the answer.
            TOKENS[api] = Path(json.load(answer)["token_file"]).read_text().strip()
        return answer.status
    except OSError:
        return 0


def until_confirmed(api, height, body):
    """The milliseconds until a 201 or 200."""
    began = time.monotonic()
    while put(api, height, body) not in (200, 201):
        assert time.monotonic() - began < 60, f"block {height} is never confirmed"
        time.sleep(0.01)
    return round(1000 * (time.monotonic() - began))


def confirmations(binary, nodes):
    command = [binary, "devnet", "--keep", "--json", "--nodes", str(nodes), "--blocks", "10", "--loss", "0.3", "--hostile", "0", "--seed", "1"]
    with tempfile.TemporaryFile("w+") as report, subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True) as devnet:
        try:
            api = next(found[1] for line in devnet.stderr if (found := re.search(r"--api (\S+) .*a producer", line)))
            heights, figures = iter(range(11, 100)), {}
            for name, size in ("201_8MiB_ms", 8 << 20), ("201_1kB_ms", 1000):
                times = [(until_confirmed(api, next(heights), os.urandom(size)), time.sleep(1))[0] for _ in range(9)]
                figures[name] = median(times)
        finally:
            devnet.send_signal(signal.SIGINT)
            devnet.communicate()
        report.seek(0)
        run = json.load(report)
    return figures | {"p99_ms": run["latency_ms"]["p99"], "received": run["received_ratio"]["p50"], "cpu_ms": run["cpu_ms_per_block"]["p50"]}


def starts(binary, nodes):
    with tempfile.TemporaryDirectory() as home:
        with open(f"{home}/addresses", "w") as file:
            file.writelines(f"127.0.9.{node + 1}:7400\n" for node in range(nodes))
        subprocess.run([binary, "init", "--dir", f"{home}/net", "--addresses", f"{home}/addresses"], check=True, capture_output=True)
        start = lambda node: subprocess.Popen([binary, "run", "--config", f"{home}/net/node-{node}/rhizome.toml"], stderr=subprocess.DEVNULL)
        running, heights, figures = [start(node) for node in range(nodes)], iter(range(1, 100)), {}
        try:
            until_confirmed("127.0.9.1:7400", next(heights), b"a block")
            for name in "start_ms", "start_one_down_ms":
                times = []
                for _ in range(3):
                    time.sleep(3)
                    running[0].kill(), running[0].wait()
                    running[0] = start(0)
                    times.append(until_confirmed("127.0.9.1:7400", next(heights), b"a block"))
                figures[name] = median(times)
                running[-1].kill()
        finally:
            for process in running:
                process.kill(), process.wait()
    return figures


if __name__ == "__main__":
    binary, nodes = sys.argv[1], int(sys.argv[2])
    print(json.dumps(confirmations(binary, nodes) | starts(binary, nodes)))
