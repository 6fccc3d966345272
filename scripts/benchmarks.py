#!/usr/bin/env python3
"""Runs the simulations behind docs/benchmarks.md and prints their tables as Markdown.

    cargo build --release
    scripts/benchmarks.py --cities rtt.csv --out results [SECTION...]

Each run's report is kept in --out and not made again, so an interrupted sweep goes on where it was.
The section `growth` also draws growth.svg there, if matplotlib is installed.
"""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MIB = 1 << 20
# Each seed comes with its own producer, from the best placed to the worst.
PRODUCERS = [(11, "Frankfurt"), (12, "Washington"), (13, "Singapore"), (14, "Sydney")]
FULL = "--nodes 3000 --blocks 10"
SMALL = "--nodes 1000 --blocks 3"


def each(label, flags, count=3):
    return [
        (f"{label}, {city}", f"{flags} --seed {seed} --producer-city {city}")
        for seed, city in PRODUCERS[:count]
    ]


NODES = [30, 100, 300, 1000, 3000, 10000]
LOSSES = [0, 0.1, 0.2, 0.3, 0.4]
SIZES = [MIB // 16, MIB // 4, MIB, 4 * MIB, 8 * MIB, 16 * MIB, 32 * MIB]
GROWTH = {
    "nodes": (NODES, lambda n: each(f"{n} nodes", f"--nodes {n} --blocks 3", 1)),
    "loss": (LOSSES, lambda p: each(f"{p:.0%} loss", f"{SMALL} --loss {p}", 1)),
    "block bytes": (SIZES, lambda b: each(f"{b >> 10} KiB", f"--nodes 1000 --blocks 1 --block-size {b}", 1)),
}
IDEAS = {
    "Everything on": "",
    "No parity": "--tune parity_share=0",
    "Decode before sending": "--tune recode_early=false",
    "No fast repair": "--tune fast_repair=false",
    "Trees built when the block starts": "--tune warm_producers=0",
    "No trees: everything is pulled": "--tune push=false",
    "One piece a sender in a check": "--tune verify_batch=1",
    "All neighbours random": "--tune overlay.random=12",
}
SECTIONS = {
    "target": each("30 % loss", f"{FULL} --hostile 0.02", 4),
    "lean": each("20 % loss", f"{FULL} --hostile 0.02 --loss 0.2"),
    "narrow": each("200 Mbit/s", f"{FULL} --hostile 0.02 --mbit 200")
    + [run for mbit in (150, 125) for run in each(f"{mbit} Mbit/s", f"{FULL} --hostile 0.02 --mbit {mbit}", 1)],
    "rotating": each("A new producer every block", f"{ROOT}/scenarios/new-producer-every-block.toml {FULL}", 1),
    "ideas": [run for idea, flags in IDEAS.items() for run in each(idea, f"{SMALL} {flags}")],
    "growth": [run for values, runs in GROWTH.values() for value in values for run in runs(value)],
}


def simulate(options, flags):
    flags = flags.split()
    kept = options.out / ("_".join(Path(flag).name.lstrip("-") for flag in flags) + ".json")
    if not kept.exists():
        command = [options.binary, "sim", *flags, "--hollow", "--json", "--cities", options.cities]
        run = subprocess.run([*command, "--threads", str(options.threads)], capture_output=True, text=True)
        if run.returncode > 1:
            raise SystemExit(f"{' '.join(flags)}: {run.stderr}")
        kept.write_text(run.stdout)
    return json.loads(kept.read_text())


def row(label, report):
    times = [report["latency_ms"][key] for key in ("p50", "p99", "max", "bound")]
    verdicts = {**report["promises"], **report["limits"]}
    cells = [
        label,
        *("never" if time is None else f"{time:,.0f}" for time in times),
        f"{report['received_ratio']['p50']:.2f}",
        f"{report['sent_ratio']['p50']:.2f}",
        f"{report['mixed_before_decode']:.0%}",
        ", ".join(name for name, verdict in verdicts.items() if verdict == "broken") or "none",
    ]
    return "| " + " | ".join(cells) + " |"


def draw_growth(options):
    try:
        import matplotlib.pyplot as plt
    except ImportError:
        return
    figure, axes = plt.subplots(2, 3, figsize=(10, 5), sharex="col", layout="constrained")
    for (name, (values, runs)), time, size in zip(GROWTH.items(), *axes):
        reports = [simulate(options, runs(value)[0][1]) for value in values]
        for key, label in (("p99", "p99"), ("p50", "p50"), ("bound", "physical limit")):
            time.plot(values, [report["latency_ms"][key] for report in reports], ".-", label=label)
        for key in ("sent", "received"):
            size.plot(values, [report[f"{key}_ratio"]["p50"] for report in reports], ".-", label=key)
        time.set_ylim(bottom=0)
        size.set(xlabel=name, xscale="linear" if name == "loss" else "log")
    axes[0][0].set_ylabel("publish to delivery, ms")
    axes[1][0].set_ylabel("bytes / block size, median node")
    axes[0][0].legend()
    axes[1][0].legend()
    plt.rcParams["svg.fonttype"] = "none"
    figure.savefig(options.out / "growth.svg", metadata={"Date": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sections", nargs="*", default=list(SECTIONS), help=", ".join(SECTIONS))
    parser.add_argument("--cities", required=True, help="a CSV matrix of measured round trips")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--binary", default=ROOT / "target/release/rhizome")
    parser.add_argument("--threads", type=int, default=4, help="for each run; several run at once")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)

    with ThreadPoolExecutor(max(1, os.cpu_count() // options.threads)) as pool:
        flags = dict.fromkeys(flags for section in options.sections for _, flags in SECTIONS[section])
        reports = {flags: pool.submit(simulate, options, flags) for flags in flags}
        for section in options.sections:
            print(f"\n{section}\n\n| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |")
            print("|---" * 9 + "|")
            for label, flags in SECTIONS[section]:
                print(row(label, reports[flags].result()), flush=True)
    if "growth" in options.sections:
        draw_growth(options)


if __name__ == "__main__":
    main()
