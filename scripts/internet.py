#!/usr/bin/env python3
"""Plays the cases in scenarios/internet/cases.txt and prints one Markdown table.

    cargo build --release
    scripts/internet.py sim
    scripts/internet.py sim --only 'ocean-*' slow-node --seed 7
    scripts/internet.py devnet --only 'all-100-*'

Any other flag, such as --cities or --seed, is passed on to `rhizome`. Simulations run side by side,
without payloads. "Last" is the p99 of the last block, and "Dropped" what the worst queue dropped
after the first three. The exit code is 1 if a promise broke or a run did not reach its end.
"""

import argparse
import fnmatch
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDER = ROOT / "scenarios/internet"
HEADINGS = ["Case", "p50, ms", "p99", "Last", "Limit", "Missing", "Received", "Dropped", "Cross traffic", "Broken"]


def cases(patterns):
    """Each chosen case's name, with the arguments that play it."""
    for line in (FOLDER / "cases.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            file, _, name, *flags = line.split()
            if any(fnmatch.fnmatch(name, pattern) for pattern in patterns):
                yield name, [FOLDER / file, *flags]


def broken(report):
    return [name for name, verdict in {**report["promises"], **report["limits"]}.items() if verdict == "broken"]


def flow(it):
    return f"ping lost {it['loss']:.1%}" if it["kind"] == "ping" else f"{it['kind']} {it['mbit']:.1f} Mbit/s"


def cells(report):
    latency = report["latency_ms"]
    last = latency["by_block"].get(max(latency["by_block"], key=int, default=None), {})
    times = [latency["p50"], latency["p99"], last.get("p99"), latency["bound"]]
    return [
        *("never" if time is None else f"{time:,.0f}" for time in times),
        str(report["missing"] or ""),
        f"{report['received_ratio']['p50'] or 0:.2f}",
        f"{max((it['later_blocks']['dropped'] for it in report['queues']), default=0):.0%}",
        ", ".join(map(flow, report["cross_traffic"])),
        ", ".join(broken(report)),
    ]


def print_row(cells):
    print("| " + " | ".join(cells) + " |", flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("driver", choices=["devnet", "sim"])
    parser.add_argument("--only", nargs="+", default=["*"], metavar="PATTERN")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="simulations at a time")
    parser.add_argument("--binary", default=ROOT / "target/release/rhizome")
    options, flags = parser.parse_known_args()
    chosen = dict(cases(options.only))
    if not chosen:
        parser.error("no case has such a name")
    simulated = options.driver == "sim"
    if simulated:
        flags += ["--hollow", "--threads", "1"]

    def play(arguments):
        command = [options.binary, options.driver, *arguments, *flags, "--json"]
        return subprocess.run(command, capture_output=True, text=True)

    print_row(HEADINGS)
    print_row(["---"] * len(HEADINGS))
    notes, failed = [], False
    with ThreadPoolExecutor(options.jobs if simulated else 1) as pool:
        for name, run in zip(chosen, pool.map(play, chosen.values())):
            failed |= run.returncode != 0
            if run.stdout:
                report = json.loads(run.stdout)
                print_row([name, *cells(report)])
                notes += [f"{name}: {warning}" for warning in report["warnings"] if not simulated]
            else:
                print_row([name, *[""] * (len(HEADINGS) - 2), "**no report**"])
                notes.append(f"{name}: {run.stderr.strip()[-300:]}")
    print("".join(f"\n- {note}" for note in notes))
    raise SystemExit(int(failed))


if __name__ == "__main__":
    main()
