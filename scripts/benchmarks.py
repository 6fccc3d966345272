#!/usr/bin/env python3
"""Plays the benchmarks, and writes their figures into docs/testing.md and README.md.

    just benchmarks --cities rtt.csv            # builds, plays and writes: half an hour on 32 cores

To share the runs among machines that do nothing else:

    scripts/benchmarks.py --cities rtt.csv --part 3/10 > part-3.jsonl      # on each
    scripts/benchmarks.py --write part-*.jsonl

A result is a line of JSON, and those behind the pages are kept in scripts/benchmarks.jsonl. A run that
failed or is missing shows as such in its table. The section `rivals` needs root.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NEVER = float("inf")

# Each producer comes with its own seed. Nothing may be tuned on these.
PRODUCERS = {"Frankfurt": 901, "Singapore": 903}
RIVAL_PRODUCERS = {"Frankfurt": 1, "Tokyo": 2, "Washington": 3}
# What the systems are compared on: each load's heading, and the lab's arguments.
LOADS = {
    "lossy": ("300 Mbit/s, 30 % loss", "baselines/scenario.toml --mbit 300 --loss 0.3"),
    "clean": ("1 Gbit/s, no loss", "baselines/scenario.toml --mbit 1000 --loss 0"),
    "fast": ("Fast leader", "baselines/fast-leader.toml"),
}
RIVALS = tomllib.loads((ROOT / "baselines/settings.toml").read_text())
SYSTEMS = ["Rhizome", *RIVALS]


@dataclass
class Job:
    """Runs that one machine plays, so that it can compare them."""

    section: str
    # About how long they take, to deal the jobs evenly.
    seconds: int
    # Each run's name within the section, and its command.
    runs: dict[tuple, str]


def jobs():
    for city, seed in PRODUCERS.items():
        flags = f"--nodes 3000 --blocks 6 --producer-city {city} --seed {seed} --hollow"
        yield Job("target", 180, {(city,): f"rhizome sim scenarios/target.toml {flags}"})
    for load, (_, arguments) in LOADS.items():
        for city, seed in RIVAL_PRODUCERS.items():
            lab = f"{arguments} --producer-city {city} --seed {seed}"
            runs = {(load, city, "Rhizome"): f"rhizome devnet {lab}"}
            for system, settings in RIVALS.items():
                runs[load, city, system] = f"baseline {lab} {settings.get(load) or settings['any']}"
            yield Job("rivals", 120, runs)


def deal(jobs, parts):
    """Gives each job to the part with the least work so far, the longest first."""
    hands = [[] for _ in range(parts)]
    for job in sorted(jobs, key=lambda job: -job.seconds):
        min(hands, key=lambda hand: sum(job.seconds for job in hand)).append(job)
    return hands


def figures(report):
    """What the tables need from the report of `rhizome` or `baseline`."""
    verdicts = {**report.get("promises", {}), **report.get("limits", {})}
    found = {key: report["latency_ms"][key] for key in ("p50", "p99", "max", "bound") if key in report["latency_ms"]}
    for name, key in [("received", "received_ratio"), ("sent", "sent_ratio"), ("cpu_ms", "cpu_ms_per_block")]:
        if key in report:
            found[name] = report[key]["p50"]
    for key in ("mixed_before_decode", "warnings", "mean_late_ms", "machine_busy"):
        if key in report:
            found[key] = report[key]
    found["broken"] = [name for name, verdict in verdicts.items() if verdict == "broken"]
    return {key: round(value, 3) if isinstance(value, float) else value for key, value in found.items()}


def play_run(options, job, name):
    program, *words = job.runs[name].split()
    # `baseline` takes the lab's options before the name of its system.
    at = 1 + next(at for at, word in enumerate(words) if word.endswith(".toml"))
    words[at:at] = ["--json", *(["--cities", options.cities.resolve()] if options.cities else [])]
    began = time.monotonic()
    run = subprocess.run([getattr(options, program).resolve(), *words], cwd=ROOT, capture_output=True, text=True)
    return {
        "section": job.section,
        "run": name,
        "commit": options.commit,
        "map": "measured" if options.cities else "built-in",
        "machine": machine(),
        "command": job.runs[name],
        "seconds": round(time.monotonic() - began),
        **(figures(json.loads(run.stdout)) if run.stdout else {"error": run.stderr[-300:]}),
    }


def play(options):
    part, parts = map(int, options.part.split("/")) if options.part else (1, 1)
    wanted = [job for job in jobs() if not options.only or job.section in options.only]
    for job in deal(wanted, parts)[part - 1]:
        for name in job.runs:
            result = play_run(options, job, name)
            print(json.dumps(result), flush=True)
            yield result


def machine():
    cpus = Path("/proc/cpuinfo").read_text()
    model = re.search(r"model name\s*: (.*)", cpus)
    return f"{os.cpu_count()} cores of {model[1] if model else 'another kind'} {'with' if 'avx512ifma' in cpus else 'without'} IFMA"


class Results:
    def __init__(self, results):
        self.all = sorted(results, key=lambda result: (result["section"], result["run"]))
        self.by_name = {(result["section"], *result["run"]): result for result in self.all}
        if len(self.by_name) < len(self.all):
            raise SystemExit("a run is there twice")
        origins = {(result["section"], result["commit"]) for result in self.all}
        self.commits = dict(origins)
        if len(self.commits) < len(origins) or len({result["map"] for result in self.all}) != 1:
            raise SystemExit("the results must be of one map, and each section's of one commit")

    def get(self, *name):
        """A run's figures, or None if it has none."""
        result = self.by_name.get(name)
        return None if result is None or "error" in result else result


def time_of(result, key):
    return NEVER if result[key] is None else result[key]


def ms(result, key):
    if result is None:
        return "no result"
    return "never" if result[key] is None else f"{result[key]:,.0f}"


def span(results, key, form):
    values = [result[key] for result in results if result and result.get(key) is not None]
    ends = dict.fromkeys(format(end(values), form) for end in (min, max) if values)
    return " to ".join(ends)


def broken(results):
    names = sorted({name for result in results if result for name in result["broken"]})
    return ", ".join(f"**`{name}`**" for name in names) or ("none" if any(results) else "")


def table(headings, rows):
    return "\n".join("| " + " | ".join(row) + " |" for row in [headings, ["---"] * len(headings), *rows])


def origin(results):
    first = results.all[0]
    missing = sum(results.get(job.section, *name) is None for job in jobs() for name in job.runs)
    note = f" Runs without a result: {missing}." if missing else ""
    simulated, real = (results.commits.get(section) for section in ("target", "rivals"))
    builds = f"`{real}`" if real == simulated else f"`{real}`, or `{simulated}` if simulated"
    return f"The runs are of commit {builds}, on the {first['map']} map.{note}"


def target(results):
    def row(city):
        it = results.get("target", city)
        ratios = [span([it], "received", ".2f"), span([it], "sent", ".2f"), span([it], "mixed_before_decode", ".0%")]
        return [city, *(ms(it, key) for key in ("p50", "p99", "max", "bound")), *ratios, broken([it])]

    return table(["Producer", "p50", "p99", "max", "Limit", "Received", "Sent", "Mixed", "Broken"], map(row, PRODUCERS))


def rival_runs(results, load, system):
    return [results.get("rivals", load, city, system) for city in RIVAL_PRODUCERS]


def p99(run):
    return time_of(run, "p99") if run else NEVER


def rivals(results):
    def cell(load, system):
        lowest = [min(map(p99, runs)) for runs in zip(*(rival_runs(results, load, other) for other in SYSTEMS))]
        runs = zip(rival_runs(results, load, system), lowest)
        return "; ".join(f"**{ms(run, 'p99')}**" if p99(run) == best else ms(run, "p99") for run, best in runs)

    rows = [[system, *(cell(load, system) for load in LOADS)] for system in SYSTEMS]
    return table(["p99, ms", *(heading for heading, _ in LOADS.values())], rows)


def strongest_rival(results):
    def best(load, systems):
        middles = (sorted(rival_runs(results, load, system), key=p99)[len(RIVAL_PRODUCERS) // 2] for system in systems)
        return min(middles, key=p99)

    def cell(load, systems):
        run = best(load, systems)
        return f"**{ms(run, 'p99')}**" if run is best(load, SYSTEMS) else ms(run, "p99")

    groups = {system: [system] for system in SYSTEMS if system.startswith(("Rhizome", "RaptorCast"))}
    groups["Best of Commonware's shards, gossipsub and Kadcast"] = [system for system in SYSTEMS if system not in groups]
    rows = [[name, *(cell(load, systems) for load in LOADS)] for name, systems in groups.items()]
    return table(["p99, ms", *(heading for heading, _ in LOADS.values())], rows)


def write(results):
    """Replaces what lies between `<!-- NAME -->` and `<!-- end -->` in each page."""
    parts = {
        "origin": origin(results),
        "target": target(results),
        "rivals": rivals(results),
        "strongest-rival": strongest_rival(results),
    }
    for page in (ROOT / "docs/testing.md", ROOT / "README.md"):
        fill = lambda found: f"<!-- {found[1]} -->\n{parts[found[1]]}\n<!-- end -->"
        page.write_text(re.sub(r"<!-- ([\w-]+) -->\n.*?<!-- end -->", fill, page.read_text(), flags=re.DOTALL))
    (ROOT / "scripts/benchmarks.jsonl").write_text("".join(json.dumps(result) + "\n" for result in results.all))
    print(parts["origin"], file=sys.stderr)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cities", type=Path, help="a CSV matrix of measured round trips")
    parser.add_argument("--part", metavar="K/N", help="play only the Kth of N shares, and write no page")
    parser.add_argument("--only", nargs="+", choices=sorted({job.section for job in jobs()}), help="and write no page")
    parser.add_argument("--write", nargs="+", type=Path, metavar="FILE", help="play nothing, and use these results")
    parser.add_argument("--commit", help="what the programs were built from; by default the checkout's")
    parser.add_argument("--rhizome", type=Path, default=ROOT / "target/release/rhizome")
    parser.add_argument("--baseline", type=Path, default=ROOT / "baselines/target/release/baseline")
    options = parser.parse_args()
    if options.write:
        results = [json.loads(line) for file in options.write for line in file.read_text().splitlines()]
    else:
        describe = ["git", "describe", "--always", "--dirty", "--exclude=*"]
        options.commit = options.commit or subprocess.check_output(describe, cwd=ROOT, text=True).strip()
        results = list(play(options))
    if not options.part and not options.only:
        write(Results(results))


if __name__ == "__main__":
    main()
