#!/usr/bin/env python3
"""Finds what each of many tuning knobs is worth, in one batch of simulations.

    scripts/sweep.py --runs 100 hop_ms=7:13 patience_ms=130:210 -- --nodes 600 --blocks 2 --hostile 0.02

One run's p99 moves by tens of milliseconds with its seed, so trying knobs one at a time tells little.
Here every run sets every knob to one of its two values, at random, and has a twin with all of them the
other way. Each knob is then judged by all the runs. The table gives the effect of its second value.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

CITIES = ["Frankfurt", "Singapore", "Washington", "Sydney", "Tokyo"]
COLUMNS = ["p99, ms", "p50, ms", "received, %", "sent, %"]
NEVER_MS = 6000


def simulate(options, flags, seed, settings):
    command = [options.binary, "sim", "--hollow", "--json", "--threads", "1", "--seed", str(seed)]
    command += ["--producer-city", CITIES[seed % len(CITIES)], "--tune", ",".join(settings), *flags]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode > 1:
        sys.exit(done.stderr)
    report = json.loads(done.stdout)
    times = [report["latency_ms"][key] or NEVER_MS for key in ("p99", "p50")]
    return times + [100 * report[key]["p50"] for key in ("received_ratio", "sent_ratio")]


def effects(signs, differences):
    """Least squares by backfitting, with the standard error that is left."""
    found, left = [0.0] * len(signs[0]), list(differences)
    for _ in range(200):
        for knob in range(len(found)):
            step = statistics.fmean(row[knob] * rest for row, rest in zip(signs, left))
            found[knob] += step
            left = [rest - row[knob] * step for row, rest in zip(signs, left)]
    return found, (sum(rest * rest for rest in left) / (len(left) - len(found)) / len(left)) ** 0.5


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("knobs", nargs="+", metavar="KNOB=FIRST:SECOND")
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--binary", default="target/release/rhizome")
    words = sys.argv[1:] + ["--"]
    options, flags = parser.parse_args(words[: words.index("--")]), words[words.index("--") + 1 : -1]
    knobs = [(name, values.split(":")) for name, values in (knob.split("=") for knob in options.knobs)]
    if options.runs // 2 <= 2 * len(knobs):
        parser.error("ask for more than four runs a knob")

    signs = [[random.choice((-1, 1)) for _ in knobs] for _ in range(options.runs // 2)]
    jobs = []
    for row in signs:
        seed = random.randrange(100, 1_000_000)
        for side in (1, -1):
            jobs.append((seed, [f"{name}={two[sign == side]}" for (name, two), sign in zip(knobs, row)]))
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        columns = list(zip(*pool.map(lambda job: simulate(options, flags, *job), jobs)))
    fits = [effects(signs, [a - b for a, b in zip(column[::2], column[1::2])]) for column in columns]

    def show(name, values):
        print(f"| {name} | " + " | ".join(f"{value:.1f}" for value in values) + " |")

    print("| | " + " | ".join(COLUMNS) + " |\n|---" + "|--:" * len(COLUMNS) + "|")
    show("Mean", map(statistics.fmean, columns))
    show("Standard error of an effect", (error for _, error in fits))
    for index, knob in enumerate(options.knobs):
        show(f"`{knob}`", (found[index] for found, _ in fits))


if __name__ == "__main__":
    main()
