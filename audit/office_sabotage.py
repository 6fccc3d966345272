#!/usr/bin/env python3
"""Plants one lie at a time in a record of `offices.py`. It exits with 1 if the check for that lie objects no more than before.

    python3 audit/office_sabotage.py OUT/rivals-1
"""

import sys
from collections.abc import Callable
from pathlib import Path

import office_check as check
from office_check import Findings, Line, Record

# A witness that never loses its disk or its entry.
NODE = 5
# The check that must object, the lie, and the record with it.
Lies = list[tuple[Callable[[Record], Findings], str, list[Line]]]


def lies(lines: list[Line]) -> Lies:
    record = Record(lines)
    win = record.confirmed[max(record.confirmed)]
    height, end = win["height"], lines[-1]["t"]
    log = record.logs[NODE][-1]
    early = next(event for event in log.of("delivered") if event["height"] in record.confirmed)
    get = {"is": "get", "t": end, "began": end, "node": NODE, "height": height, "hash": None}
    gap = {"is": "event", "event": "gap", "t": end, "node": NODE}
    seq = log.of("delivered")[-1]["seq"]
    ready = {"is": "ready", "t": end + 6, "began": end + 6, "node": NODE, "seq": seq - check.NEWEST}
    whole = record.lines["whole"][-1]["t"]

    def without(is_dropped: Callable[[Line], bool]) -> list[Line]:
        return [line for line in lines if not is_dropped(line)]

    missed = without(lambda line: line["is"] == "event" and line["node"] == NODE and line.get("height") == early["height"])
    long_calm = [{"is": "whole", "t": lines[0]["t"], "members": [NODE]}, {"is": "settled", "t": end}]
    return [
        (check.one_201, "a second 201", [*lines, win | {"hash": "other"}]),
        (check.right_bytes, "other bytes", [*lines, get | {"status": 200, "answer": {"hash": "other"}}]),
        (check.once, "a second delivery", [*lines, early]),
        (check.cursors, "a refused cursor", [*lines, {"is": "stream", "t": end, "node": NODE, "status": 410}]),
        (check.no_false_404, "a 404 after the 201", [*lines, get | {"status": 404}]),
        (check.no_false_ready, "ready too soon", [*lines, ready]),
        (check.no_silent_gap, "a delivery left out", missed),
        (check.no_false_gap, "a gap at the top", [*lines, gap | {"from": height + 1, "to": height + 1}]),
        (check.no_false_gap, "a gap over a delivery", [*lines, gap | {"from": early["height"], "to": early["height"]}]),
        (check.no_false_gap, "an early 410", [*lines, get | {"status": 410}]),
        (check.no_needless_gap, "a gap in a calm", [*missed, *long_calm, gap | {"from": early["height"], "to": early["height"]}]),
        (check.none_lost, "no copies", without(lambda line: line["is"] == "event" and line.get("height") == height)),
        (check.none_lost, "not served in the end", [*lines, get | {"is": "by-hash", "why": "last", "status": 503}]),
        (check.resumes, "no 201 after the last round", without(lambda line: line["is"] == "put" and line["t"] > whole)),
        (check.survived, "a crash", [*lines, {"is": "crashed", "t": end, "node": NODE, "code": 1}]),
    ]


def main(out: Path, plant: Callable[[list[Line]], Lies]) -> bool:
    lines = check.read(out)
    honest, is_sharp = Record(lines), True
    for judge, lie, planted in plant(lines):
        is_caught = sum(map(bool, judge(Record(planted)))) > sum(map(bool, judge(honest)))
        print(f"{judge.__name__:16} {'caught' if is_caught else 'MISSED'}: {lie}")
        is_sharp &= is_caught
    return is_sharp


if __name__ == "__main__":
    sys.exit(0 if main(Path(sys.argv[1]), lies) else 1)
