#!/usr/bin/env python3
"""Profiles the relays of a devnet with `perf`, and prints a mean relay's CPU time for one block.

    scripts/cpu.py target/release/rhizome [flags of `rhizome devnet`, such as --block-size 1000]

The devnet has 12 nodes, 30 % loss and single datagrams. Totals with callees need a binary that was built with
`-C force-frame-pointers=yes`. With STACKS=FILE in the environment, the folded stacks are written to FILE.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

RELAYS = 11
BLOCKS = 8
WARMUP_S = 10.0
SCENARIO = f"""
nodes = {RELAYS + 1}
blocks = {BLOCKS}
warmup_s = {WARMUP_S}
hostile = 0.0
links.loss = 0.3
told = "caps"
single_datagrams = true
"""
# The profile ends with the last delivery. It begins as long before the first block as the pause between two.
PAUSE_S = 1.3
SAMPLES_A_SECOND = 999

# A thread's name, and then its functions from the outermost inwards.
Stack = tuple[str, ...]


def relays(devnet: int) -> list[int]:
    """The devnet's children but for node 0, which is the producer."""
    found = subprocess.run(["pgrep", "-P", str(devnet)], capture_output=True, text=True, check=True)
    return [int(pid) for pid in found.stdout.split() if "/node-0/" not in Path(f"/proc/{pid}/cmdline").read_text()]


def sleeps(pids: list[int]) -> Counter[str]:
    """How often the threads of each name have slept."""
    counts: Counter[str] = Counter()
    for status in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/status")):
        try:
            fields = dict(line.split(":\t", 1) for line in status.read_text().splitlines() if ":\t" in line)
        except OSError:
            continue
        counts[fields["Name"]] += int(fields["voluntary_ctxt_switches"])
    return counts


def read_stacks(data: Path) -> Counter[Stack]:
    script = ["perf", "script", "-i", str(data), "-F", "comm,ip,sym", "--no-inline"]
    stacks: Counter[Stack] = Counter()
    for sample in subprocess.run(script, capture_output=True, text=True, check=True).stdout.strip().split("\n\n"):
        thread, *lines = sample.splitlines()
        frames = [line.strip().partition(" ") for line in reversed(lines)]
        names = [("[k] " if len(ip) == 16 else "") + re.sub(r"\.llvm\.\d+|rhizome_", "", name) for ip, _, name in frames]
        stacks[(thread.strip(), *names)] += 1
    return stacks


def await_line(lines: Iterable[str], pattern: str) -> None:
    if not any(re.match(pattern, line) for line in lines):
        sys.exit(f"the devnet ended with no line like {pattern!r}")


def sample(binary: list[str], flags: list[str]) -> tuple[dict[Stack, float], dict[str, float]]:
    """A mean relay's milliseconds in each stack, and the wake-ups of each of its threads, for one block.

    `binary` may begin with `env` and its variables."""
    with tempfile.TemporaryDirectory() as directory:
        scenario, data = Path(directory, "cpu.toml"), Path(directory, "perf.data")
        scenario.write_text(SCENARIO)
        command = [*binary, "devnet", str(scenario), *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as devnet:
            assert devnet.stdout
            await_line(devnet.stdout, "Started")
            time.sleep(WARMUP_S - PAUSE_S)
            pids = relays(devnet.pid)
            before = sleeps(pids)
            record = ["perf", "record", "-qgN", "-F", str(SAMPLES_A_SECOND), "-o", str(data)]
            with subprocess.Popen([*record, "-p", ",".join(map(str, pids))]) as perf:
                await_line(devnet.stdout, f"block +{BLOCKS}:")
                woken = sleeps(pids) - before
                perf.send_signal(signal.SIGINT)
            for line in devnet.stdout:
                if line.startswith(("publish to", "CPU a block", "received /", "Of ", "Warning")):
                    print(line, end="")
        blocks = len(pids) * BLOCKS
        times = {stack: count * 1000 / SAMPLES_A_SECOND / blocks for stack, count in read_stacks(data).items()}
        return times, {thread: count / blocks for thread, count in woken.items()}


def show(title: str, entries: list[tuple[str, float]], rows: int) -> None:
    totals: dict[str, float] = {}
    for name, amount in entries:
        totals[name] = totals.get(name, 0) + amount
    print(f"\n{title}")
    for name in sorted(totals, key=totals.__getitem__, reverse=True)[:rows]:
        print(f"{totals[name]:8.1f}  {name[:130]}")


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    times, woken = sample(sys.argv[1:2], sys.argv[2:])
    stacks = times.items()
    if path := os.environ.get("STACKS"):
        Path(path).write_text("".join(f"{';'.join(stack)} {ms:.4f}\n" for stack, ms in stacks))
    show("ms a block", [("kernel" if stack[-1].startswith("[k]") else "user", ms) for stack, ms in stacks], 2)
    show("ms by thread", [(stack[0], ms) for stack, ms in stacks], 10)
    show("wake-ups by thread", list(woken.items()), 10)
    show("ms by function, with callees", [(name, ms) for stack, ms in stacks for name in set(stack[1:])], 110)
    show("ms by function, alone", [(stack[-1], ms) for stack, ms in stacks], 60)


if __name__ == "__main__":
    main()
