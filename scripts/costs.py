#!/usr/bin/env python3
"""Compares what the simulator charges a relay with what a real one takes, account by account.

    scripts/costs.py target/release/rhizome path/to/rhizome-0.3.0

The first binary needs `-C force-frame-pointers=yes`. Both run a devnet at the same time, so that they meet the same
host. Real times are then scaled to the host on which the second takes what its own simulator charges. The last column
is the factor for the account's constants in crates/rhizome-lab/src/sim/costs.rs. See journal/beat.md.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from cpu import BLOCKS, RELAYS, SCENARIO, Stack, sample

# A sample goes to the first account whose pattern is found in its stack.
ACCOUNTS = {
    "client": r"^(?!packets|worker|write-|deliver|sync|read)",
    "disk": r"^(?!packets|worker)",
    "manifests": r"Opened<B>::|Commitments::parse|verify_strict",
    "checking": r"job::verify|codec::verify",
    "decoding": r"codec::decode|^packets.*Job<B>::run",
    "whole-blocks": r"Job<B>::run",
    "mixing": r"Transfer<B>::serve",
    "sending": r"transmit|Socket::send|aes_gcm_encrypt",
    "receiving": r"::receive|aes_gcm_decrypt|::handle_done|::poll_job",
    "turns": "",
}


def account_of(stack: Stack) -> str:
    return next(account for account, pattern in ACCOUNTS.items() if re.search(pattern, ";".join(stack)))


def simulate(binary: str, blocks: int) -> tuple[float, dict[str, float]]:
    """A simulated relay's milliseconds in a run of so many blocks: in all, and by account."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO, file=scenario, flush=True)
        flags = ["--blocks", str(blocks), "--hollow", "--json", "--threads", "1", "--log", "trace"]
        run = subprocess.run([binary, "sim", scenario.name, *flags], capture_output=True, text=True, check=False)
    charged: dict[str, float] = defaultdict(float)
    for account, ns in re.findall(r'node\{id=[1-9].*charged account="([\w-]+)" ns=(\d+)', run.stderr):
        charged[account] += int(ns) / 1e6 / RELAYS
    return json.loads(run.stdout)["cpu_ms_per_block"]["p50"] * blocks, charged


def simulate_one_block(binary: str) -> tuple[float, dict[str, float]]:
    """The difference between two runs leaves out the forming of the mesh and the idle time at the end."""
    (short, before), (long, after) = simulate(binary, 2), simulate(binary, 2 + BLOCKS)
    return (long - short) / BLOCKS, {account: (after[account] - before[account]) / BLOCKS for account in ACCOUNTS}


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    binary, yardstick = sys.argv[1:]
    with ThreadPoolExecutor() as threads:
        beside = threads.submit(sample, yardstick, [])
        # The blocks of one devnet then fall between those of the other.
        time.sleep(1)
        times, yardstick_ms = sample(binary, [])[0], sum(beside.result()[0].values())
        (yardstick_charged, _), (_, charged) = threads.map(simulate_one_block, [yardstick, binary])
    scale = yardstick_charged / yardstick_ms
    print(f"\nThe yardstick takes {yardstick_ms:.1f} ms a block here, and is charged {yardstick_charged:.1f}.\n")
    real = {account: sum(ms for stack, ms in times.items() if account_of(stack) == account) for account in ACCOUNTS}
    real["all"], charged["all"] = sum(real.values()), sum(charged.values())
    print(f"{'ms a block':14}{'real':>8}{'scaled':>8}{'charged':>8}{'factor':>8}")
    for account, ms in real.items():
        print(f"{account:14}{ms:8.1f}{ms * scale:8.1f}{charged[account]:8.1f}{ms * scale / charged[account]:8.2f}")


if __name__ == "__main__":
    main()
