#!/usr/bin/env python3
"""Plays the benchmarks, and writes their figures into docs/testing.md and README.md.

    just benchmarks --cities rtt.csv            # builds, plays and writes: 75 minutes on eight cores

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
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parent.parent
NEVER = float("inf")

# Each producer comes with its own seed. Nothing may be tuned on these.
PRODUCERS = {"Frankfurt": 901, "Washington": 902, "Singapore": 903, "Sydney": 904}
RIVAL_PRODUCERS = {"Frankfurt": 1, "Tokyo": 2, "Washington": 3}
NETWORKS = [(100, 0.3), *((mbit, loss) for mbit in (300, 1000, 10000) for loss in (0, 0.01, 0.05, 0.3))]
ROTATION_NETWORKS = [(300, 0.2), (1000, 0.01)]
RIVAL_NETWORKS = [(mbit, loss) for mbit in (300, 1000) for loss in (0, 0.05, 0.3)]
RIVALS = tomllib.loads((ROOT / "baselines/settings.toml").read_text())
SYSTEMS = ["Rhizome", *RIVALS]
# The aim, in ms above the physical limit.
NEAR_THE_LIMIT = 200


@dataclass
class Job:
    """Runs that one machine plays, so that it can compare them or fill its cores with them."""

    section: str
    # About how long they take on eight cores, to deal the jobs evenly.
    seconds: int
    # Each run's name within the section, and its command.
    runs: dict[tuple, str]
    at_once: bool = False


def jobs():
    def simulation(scenario, city, flags):
        return f"rhizome sim scenarios/{scenario}.toml {flags} --producer-city {city} --seed {PRODUCERS[city]} --hollow"

    for city in PRODUCERS:
        yield Job("target", 180, {(city,): simulation("target", city, "--nodes 3000 --blocks 6")})
    for section, scenario, blocks, networks, seconds in [
        ("networks", "target", 3, NETWORKS, 100),
        ("rotation", "regression/fast-rotation", 20, ROTATION_NETWORKS, 300),
    ]:
        for mbit, loss in networks:
            flags = f"--nodes 1000 --blocks {blocks} --mbit {mbit} --loss {loss}"
            runs = {(mbit, loss, city): simulation(scenario, city, flags) for city in PRODUCERS}
            yield Job(section, seconds, runs, at_once=True)
    for mbit, loss in RIVAL_NETWORKS:
        for city, seed in RIVAL_PRODUCERS.items():
            lab = f"baselines/scenario.toml --mbit {mbit} --loss {loss} --producer-city {city} --seed {seed}"
            runs = {(mbit, loss, city, "Rhizome"): f"rhizome devnet {lab}"}
            for system, settings in RIVALS.items():
                flags = settings.get(f"{mbit} {loss}") or settings["any"]
                runs[mbit, loss, city, system] = f"baseline {lab} {flags}"
            yield Job("rivals", 115 if loss == 0.3 else 100, runs)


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
    if job.at_once:
        words += ["--threads", str(max(1, os.cpu_count() // len(job.runs)))]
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
        with ThreadPoolExecutor(len(job.runs) if job.at_once else 1) as pool:
            for result in pool.map(lambda name: play_run(options, job, name), job.runs):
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
        if len({(result["commit"], result["map"]) for result in self.all}) != 1:
            raise SystemExit("the results must be of one commit and one map")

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


def network(mbit, loss):
    return f"{mbit:,} Mbit/s, {loss * 100:g} % loss"


def table(headings, rows):
    return "\n".join("| " + " | ".join(row) + " |" for row in [headings, ["---"] * len(headings), *rows])


def origin(results):
    first = results.all[0]
    missing = sum(results.get(job.section, *name) is None for job in jobs() for name in job.runs)
    note = f" **{missing} runs failed or were not made.**" if missing else ""
    return f"These figures are of commit `{first['commit']}`, on the {first['map']} map.{note}"


def target(results):
    def row(city):
        it = results.get("target", city)
        ratios = [span([it], "received", ".2f"), span([it], "sent", ".2f"), span([it], "mixed_before_decode", ".0%")]
        return [city, *(ms(it, key) for key in ("p50", "p99", "max", "bound")), *ratios, broken([it])]

    return table(["Producer", "p50", "p99", "max", "Limit", "Received", "Sent", "Mixed", "Broken"], map(row, PRODUCERS))


def against_the_limit(results, section, networks):
    def cell(result):
        if result is None or result["p99"] is None:
            return ms(result, "p99")
        excess = result["p99"] - result["bound"]
        text = f"{ms(result, 'p99')} (+{excess:,.0f})"
        return f"**{text}**" if excess > NEAR_THE_LIMIT else text

    def row(mbit, loss):
        runs = [results.get(section, mbit, loss, city) for city in PRODUCERS]
        return [network(mbit, loss), *map(cell, runs), span(runs, "received", ".2f"), broken(runs)]

    return table(["Network", *PRODUCERS, "Received", "Broken"], [row(*it) for it in networks])


def rival_runs(results, mbit, loss, system):
    return [results.get("rivals", mbit, loss, city, system) for city in RIVAL_PRODUCERS]


def lowest(results, mbit, loss, city, key):
    """The system with the lowest figure on one seed."""
    runs = {system: results.get("rivals", mbit, loss, city, system) for system in SYSTEMS}
    return min(filter(runs.get, runs), key=lambda system: time_of(runs[system], key), default=None)


def rival_times(results, key):
    def cell(mbit, loss, system):
        runs = zip(RIVAL_PRODUCERS, rival_runs(results, mbit, loss, system))
        return "; ".join(
            f"**{ms(run, key)}**" if lowest(results, mbit, loss, city, key) == system else ms(run, key)
            for city, run in runs
        )

    rows = [[network(*it), *(cell(*it, system) for system in SYSTEMS)] for it in RIVAL_NETWORKS]
    return table([f"{key}, ms", *SYSTEMS], rows)


def rival_bytes(results):
    rows = [
        [network(*it), *(span(rival_runs(results, *it, system), "received", ".2f") for system in SYSTEMS)]
        for it in RIVAL_NETWORKS
    ]
    return table(["Received", *SYSTEMS], rows)


def rival_notes(results):
    notes = []
    for key in ("p50", "p99"):
        lost = {
            network(*it): sum(lowest(results, *it, city, key) not in ("Rhizome", None) for city in RIVAL_PRODUCERS)
            for it in RIVAL_NETWORKS
        }
        where = "; ".join(f"{name} ({count} of {len(RIVAL_PRODUCERS)} runs)" for name, count in lost.items() if count)
        notes.append(f"**A rival had the lower {key}** at {where}." if where else f"No rival had a lower {key}.")
    runs = [it for it in results.all if it["section"] == "rivals" and "error" not in it]
    ours = [it for it in runs if it["run"][-1] == "Rhizome"]
    notes.append(f"A Rhizome node took {span(ours, 'cpu_ms', '.0f')} ms of CPU a block.")
    notes += [f"Rhizome broke {broken([it])} at {network(*it['run'][:2])}, from {it['run'][2]}." for it in ours if it["broken"]]
    notes.append(f"The machine had {', or '.join(sorted({it['machine'] for it in runs}))}.")
    notes.append(f"It fell behind at times in {sum(bool(it['warnings']) for it in ours)} of Rhizome's {len(ours)} runs.")
    for system in RIVALS:
        theirs = [it for it in runs if it["run"][-1] == system]
        busy, late = span(theirs, "machine_busy", ".0%"), span(theirs, "mean_late_ms", ".1f")
        notes.append(f"{system}: the machine was {busy} busy, and the mean packet {late} ms late.")
    return "\n".join(f"- {note}" for note in notes)


def headline(results):
    runs = [results.get("target", city) for city in PRODUCERS]
    rows = [[name, *(ms(run, key) for run in runs)] for name, key in [("p99", "p99"), ("Physical limit", "bound")]]
    return table(["ms, with the producer in", *PRODUCERS], rows)


def strongest_rival(results):
    def middle(mbit, loss, system, key):
        runs = list(filter(None, rival_runs(results, mbit, loss, system)))
        return median(time_of(run, key) for run in runs) if runs else NEVER

    def cell(time, other):
        text = "no result" if time == NEVER else f"{time:,.0f}"
        return f"**{text}**" if time < other else text

    def row(mbit, loss):
        ours, theirs, names = [], [], {}
        for key in ("p50", "p99"):
            best, rival = min((middle(mbit, loss, system, key), system) for system in RIVALS)
            own = middle(mbit, loss, "Rhizome", key)
            ours.append(cell(own, best))
            theirs.append(cell(best, own))
            names[rival] = None
        return [network(mbit, loss), *map(" / ".join, (ours, theirs, names))]

    return table(["p50 / p99, ms", "Rhizome", "The strongest rival", "which is"], [row(*it) for it in RIVAL_NETWORKS])


def write(results):
    """Replaces what lies between `<!-- NAME -->` and `<!-- end -->` in each page."""
    parts = {
        "origin": origin(results),
        "target": target(results),
        "networks": against_the_limit(results, "networks", NETWORKS),
        "rotation": against_the_limit(results, "rotation", ROTATION_NETWORKS),
        "rivals": "\n\n".join(
            [rival_times(results, "p99"), rival_times(results, "p50"), rival_bytes(results), rival_notes(results)]
        ),
        "headline": headline(results),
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
