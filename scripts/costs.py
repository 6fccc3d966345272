#!/usr/bin/env python3
"""Compares what the simulator charges a relay with what a real one takes, account by account.

    scripts/costs.py target/release/rhizome path/to/rhizome-0.3.0
    scripts/costs.py 'RHIZOME_KERNEL=avx2 target/release/rhizome' target/release/rhizome [flags of `sim` and `devnet`]

The first binary needs `-C force-frame-pointers=yes`. Both run a devnet at the same time, so that they meet the same
host. Real times are then scaled to the host on which the second takes what its own simulator charges. The `factor` is for
the account's constants in crates/rhizome-lab/src/sim/costs.rs. See journal/beat.md.

The last column is the factor if each account is scaled by the yardstick's own, which then needs frame pointers too. That
fits one kernel or format beside another. See journal/kernel-costs.md.
"""

import json
import math
import re
import shlex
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


def simulate(binary: list[str], blocks: int, flags: list[str]) -> dict[str, float]:
    """A simulated relay's milliseconds in a run of so many blocks: in all, and by account."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO, file=scenario, flush=True)
        flags = [*flags, "--blocks", str(blocks), "--hollow", "--json", "--threads", "1", "--log", "trace"]
        run = subprocess.run([*binary, "sim", scenario.name, *flags], capture_output=True, text=True, check=False)
    charged: dict[str, float] = defaultdict(float)
    for account, ns in re.findall(r'node\{id=[1-9].*charged account="([\w-]+)" ns=(\d+)', run.stderr):
        charged[account] += int(ns) / 1e6 / RELAYS
    charged["all"] = json.loads(run.stdout)["cpu_ms_per_block"]["p50"] * blocks
    return charged


def simulate_one_block(binary: list[str], flags: list[str]) -> dict[str, float]:
    """The difference between two runs leaves out the forming of the mesh and the idle time at the end."""
    before, after = simulate(binary, 2, flags), simulate(binary, 2 + BLOCKS, flags)
    return {account: (after[account] - before[account]) / BLOCKS for account in [*ACCOUNTS, "all"]}


def profile(binary: list[str], flags: list[str]) -> dict[str, float]:
    """A real relay's milliseconds for one block: by account, and in all."""
    real = dict.fromkeys(ACCOUNTS, 0.0)
    for stack, ms in sample(binary, flags)[0].items():
        real[account_of(stack)] += ms
    return real | {"all": sum(real.values())}


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    (binary, yardstick), flags = (["env", *shlex.split(text)] for text in sys.argv[1:3]), sys.argv[3:]
    with ThreadPoolExecutor() as threads:
        beside = threads.submit(profile, yardstick, flags)
        # The blocks of one devnet then fall between those of the other.
        time.sleep(1)
        real, yardstick_real = profile(binary, flags), beside.result()
        charged, yardstick_charged = threads.map(simulate_one_block, [binary, yardstick], [flags, flags])
    scale = yardstick_charged["all"] / yardstick_real["all"]
    print(f"\nThe yardstick takes {yardstick_real['all']:.1f} ms a block here, and is charged {yardstick_charged['all']:.1f}.\n")
    print(f"{'ms a block':14}{'real':>8}{'scaled':>8}{'charged':>8}{'factor':>8}{'yardstick':>11}{'charged':>8}{'beside it':>11}")
    for account, ms in real.items():
        its_real, its_charged = yardstick_real[account], yardstick_charged[account]
        beside_it = ms / charged[account] * its_charged / its_real if its_real else math.nan
        print(f"{account:14}{ms:8.1f}{ms * scale:8.1f}{charged[account]:8.1f}{ms * scale / charged[account]:8.2f}", end="")
        print(f"{its_real:11.1f}{its_charged:8.1f}{beside_it:11.2f}")


if __name__ == "__main__":
    main()
