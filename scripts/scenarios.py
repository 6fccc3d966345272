#!/usr/bin/env python3
"""Plays every file in scenarios/ at one size, one after another, and prints a Markdown table.

    cargo build --release
    scripts/scenarios.py devnet --nodes 40 --out results
    scripts/scenarios.py sim --nodes 300 --out results --only target catch-up

Any other flag, such as --cities or --threads, is passed on to `rhizome`. Each run's records, report
and logs are kept under --out, which must be new, so that no run replaces one that failed. The exit
code is 1 if a promise broke or a run did not reach its end.
"""

import argparse
import json
import shlex
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HEADINGS = ["Scenario", "p50, ms", "p99", "max", "Received", "Caught up, s", "Held", "Broken"]


def play(options, flags, scenario):
    """Gives the report, or None if the run ended without one."""
    out = options.out / scenario.stem
    out.mkdir()
    command = [*shlex.split(options.under), options.binary, options.driver, scenario]
    with open(out / "output.txt", "w") as output:
        subprocess.run(
            [*command, "--nodes", str(options.nodes), "--out", out, *flags], stdout=output, stderr=output
        )
    report = out / "report.json"
    return json.loads(report.read_text()) if report.exists() else None


def named(verdicts, wanted):
    return [name for name, verdict in verdicts.items() if verdict == wanted]


def broken(report):
    return named({**report["promises"], **report["limits"]}, "broken")


def cells(report):
    times = [report["latency_ms"][key] for key in ("p50", "p99", "max")]
    received, caught_up = report["received_ratio"]["p50"], report["slowest_catch_up_ms"]
    return [
        *("never" if time is None else f"{time:,.0f}" for time in times),
        "" if received is None else f"{received:.2f}",
        "" if caught_up is None else f"{caught_up / 1000:.1f}",
        ", ".join(named(report["promises"], "held")),
        ", ".join(f"**{name}**" for name in broken(report)) or "none",
    ]


def print_row(cells):
    print("| " + " | ".join(cells) + " |", flush=True)


def main():
    scenarios = {path.stem: path for path in sorted((ROOT / "scenarios").glob("*.toml"))}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("driver", choices=["devnet", "sim"])
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--only", nargs="+", choices=scenarios, default=scenarios, metavar="NAME")
    parser.add_argument("--under", default="", metavar="COMMAND", help="runs each, such as 'nice -n -15'")
    parser.add_argument("--binary", default=ROOT / "target/release/rhizome")
    options, flags = parser.parse_known_args()
    if options.out.exists():
        parser.error(f"{options.out} exists already")
    options.out.mkdir(parents=True)

    print_row(HEADINGS)
    print_row(["---"] * len(HEADINGS))
    notes, failed = [], False
    for name in options.only:
        report = play(options, flags, scenarios[name])
        if report is None:
            print_row([name, *[""] * (len(HEADINGS) - 2), "**no report**"])
            notes.append(f"{name} did not finish: see {options.out / name / 'output.txt'}")
        else:
            print_row([name, *cells(report)])
            notes += [f"{name} broke `{it}`: {report['reasons'][it][0]}" for it in broken(report)]
            notes += [f"{name}: {warning}" for warning in report["warnings"]]
        failed |= report is None or bool(broken(report))
    print("".join(f"\n- {note}" for note in notes))
    raise SystemExit(int(failed))


if __name__ == "__main__":
    main()
