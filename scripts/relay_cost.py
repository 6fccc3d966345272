#!/usr/bin/env python3
"""Prints what a block costs a real relay in CPU time and datagrams, for several builds or settings in turns.

    scripts/relay_cost.py old/rhizome 'RHIZOME_KERNEL=avx2 new/rhizome' --rounds 3 -- --nodes 24

Each run is a devnet with 30 % loss and single datagrams, by default of 12 nodes. Flags after `--` go to the devnet.
A figure is the median relay's, and a run that delivers a wrong block or misses one ends the script.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
from typing import NamedTuple

from cpu import SCENARIO


class Figures(NamedTuple):
    cpu_ms: float
    datagrams: float
    received: float
    p50: float
    p99: float

    def __str__(self) -> str:
        return f"{self.cpu_ms:8.1f}{self.datagrams:11.0f}{self.received:10.3f}{self.p50:7.0f}{self.p99:7.0f}"


class Variant:
    """A binary, after the variables that it is to run with."""

    def __init__(self, text: str) -> None:
        *pairs, self.binary = shlex.split(text)
        self.text = text
        self.variables = {name: value for name, _, value in (pair.partition("=") for pair in pairs)}
        self.runs: list[Figures] = []

    def check(self) -> None:
        """A build that knows a variable refuses nonsense in it. An older one would silently measure something else."""
        if (os.environ | self.variables).get("RHIZOME_KERNEL"):
            command, environment = [self.binary, "completions", "bash"], os.environ | {"RHIZOME_KERNEL": "?"}
            if subprocess.run(command, env=environment, capture_output=True, check=False).returncode == 0:
                sys.exit(f"{self.binary} ignores RHIZOME_KERNEL")

    def play(self, scenario: str, flags: list[str]) -> None:
        command = [self.binary, "devnet", scenario, "--json", *flags]
        devnet = subprocess.run(command, env=os.environ | self.variables, capture_output=True, text=True, check=False)
        report = json.loads(devnet.stdout or "{}")
        if not report or report["missing"] or report["promises"]["right-bytes"] != "held":
            sys.exit(f"{self.text} did not deliver every block:\n{devnet.stderr}{devnet.stdout}")
        figures = Figures(
            cpu_ms=report["cpu_ms_per_block"]["p50"],
            datagrams=sum(report["datagrams_per_block"].values()),
            received=report["received_ratio"]["p50"],
            p50=report["latency_ms"]["p50"],
            p99=report["latency_ms"]["p99"],
        )
        self.runs.append(figures)
        print(figures, "", self.text, *(f"({warning})" for warning in report["warnings"]), flush=True)

    def median(self) -> Figures:
        return Figures(*map(statistics.median, zip(*self.runs, strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+", type=Variant, metavar="VARIANT")
    parser.add_argument("--rounds", type=int, default=3, choices=range(1, 100), metavar="COUNT")
    end = [*sys.argv, "--"].index("--")
    options, flags = parser.parse_args(sys.argv[1:end]), sys.argv[end + 1 :]
    for variant in options.variants:
        variant.check()
    print(f"{'CPU, ms':>8}{'datagrams':>11}{'received':>10}{'p50':>7}{'p99':>7}")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO, file=scenario, flush=True)
        for variant in options.variants * options.rounds:
            variant.play(scenario.name, flags)
    print("\nMedians, with the CPU and the datagrams as shares of the first's:")
    first = options.variants[0].median()
    for variant in options.variants:
        median = variant.median()
        print(f"{median}  {median.cpu_ms / first.cpu_ms:.2f}  {median.datagrams / first.datagrams:.2f}  {variant.text}")


if __name__ == "__main__":
    main()
