#!/usr/bin/env python3
"""Judges the records that `offices.py` left, by what the clients sent and got back.

    python3 audit/office_check.py OUT/rivals-1 ...

A check that had nothing to judge counts as broken.
"""

import json
import math
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NEWEST, RETAINED, STALE_S, RESUME_S = 64, 128, 5, 60
Line = dict[str, Any]
# One for each thing that was judged: what is wrong with it, or None.
Findings = Iterator[str | None]


@dataclass
class Log:
    """The stream of one disk, which goes on across restarts for as long as the node takes the cursor."""

    node: int
    events: list[Line] = field(default_factory=list)

    def of(self, kind: str) -> list[Line]:
        return [event for event in self.events if event["event"] == kind]

    def settled(self) -> set[int]:
        missed = {height for gap in self.of("gap") for height in range(gap["from"], gap["to"] + 1)}
        return missed | {event["height"] for event in self.of("delivered")}


@dataclass
class Life:
    """One process. It has a log once a client has followed it."""

    began: float
    ended: float = math.inf
    log: Log | None = None
    thaws: list[float] = field(default_factory=list)


class Record:
    def __init__(self, lines: list[Line]) -> None:
        self.zero = lines[0]["t"]
        self.lines: dict[str, list[Line]] = defaultdict(list)
        self.lives: dict[int, list[Life]] = defaultdict(list)
        self.logs: dict[int, list[Log]] = defaultdict(list)
        paused: dict[int, float] = {}
        for line in lines:
            kind, node = line["is"], line.get("node", -1)
            self.lines[kind].append(line)
            if kind == "start":
                self.lives[node].append(Life(line["t"]))
            elif kind == "kill":
                self.lives[node][-1].ended = line["t"]
            elif kind == "pause":
                paused[node] = line["t"]
            elif kind == "resume" and line["t"] > paused[node] + 1.5:
                self.lives[node][-1].thaws.append(line["t"])
            elif kind == "stream" and line["status"] == 200:
                if line["cursor"] is None:
                    self.logs[node].append(Log(node))
                self.lives[node][-1].log = self.logs[node][-1]
            elif kind == "event":
                self.logs[node][-1].events.append(line)
        self.wins = sorted((put for put in self.lines["put"] if put["status"] in (200, 201)), key=lambda put: put["t"])
        # The first 201 of each height.
        self.confirmed = {put["height"]: put for put in reversed(self.wins)}
        self.first_put: dict[int, float] = {}
        for put in self.lines["put"]:
            self.first_put[put["height"]] = min(put["began"], self.first_put.get(put["height"], math.inf))
        # Heights are first put in rising order. Those that were delivered anywhere surely had a block.
        self.heights = sorted({event["height"] for event in self.lines["event"] if event["event"] == "delivered"} & set(self.first_put))
        self.times = sorted(self.first_put[height] for height in self.heights)

    def blocks_at(self, moment: float) -> list[int]:
        """The heights that may have had a block by then."""
        return self.heights[:bisect_right(self.times, moment)]

    def blocks_above(self, height: int, moment: float) -> int:
        return bisect_right(self.times, moment) - bisect_right(self.heights, height)

    def all_logs(self) -> list[Log]:
        return [log for logs in self.logs.values() for log in logs]

    def where(self, line: Line) -> str:
        rounds = [start["name"] for start in self.lines["round"] if start["t"] <= line["t"]]
        node = f", node {line['node']}" if "node" in line else ""
        return f"{line['t'] - self.zero:.1f} s (round {len(rounds)}, {rounds[-1] if rounds else 'founding'}{node})"


def one_201(record: Record) -> Findings:
    """No height is confirmed for two blocks."""
    for put in record.wins:
        first = record.confirmed[put["height"]]
        yield None if put["hash"] == first["hash"] else f"{put['height']} was confirmed at {record.where(first)} and at {record.where(put)}"


def right_bytes(record: Record) -> Findings:
    """Whatever is served or delivered was put at that height, and is what was asked for."""
    blocks = {(put["height"], put["hash"]) for put in record.lines["put"]}
    for get in record.lines["get"] + record.lines["by-hash"]:
        if get["status"] == 200:
            name = get["answer"]["hash"]
            yield None if (get["height"], name) in blocks and get["hash"] in (None, name) else f"{record.where(get)}: wrong bytes for {get['height']}"
    for log in record.all_logs():
        for event in log.of("delivered"):
            yield None if (event["height"], event["hash"]) in blocks else f"{record.where(event)}: nobody put this {event['height']}"


def once(record: Record) -> Findings:
    """A disk delivers no block twice, and a second for a height only if it was asked for."""
    asked = {(get["node"], get["height"], get["hash"]) for get in record.lines["by-hash"]}
    for log in record.all_logs():
        seen: dict[int, set[str]] = defaultdict(set)
        for event in log.of("delivered"):
            height, name = event["height"], event["hash"]
            is_wrong = name in seen[height] or seen[height] and (log.node, height, name) not in asked
            yield f"{record.where(event)}: {height} is delivered again" if is_wrong else None
            seen[height].add(name)


def cursors(record: Record) -> Findings:
    """Only a node that has lost its disk refuses a cursor."""
    may_refuse: set[int] = set()
    for line in sorted(record.lines["start"] + record.lines["stream"], key=lambda line: line["t"]):
        if line["is"] == "start":
            may_refuse |= {line["node"]} if line["disk"] in ("empty", "old") else set()
        elif line["status"] == 200:
            may_refuse.discard(line["node"])
            yield None
        else:
            yield None if line["node"] in may_refuse else f"{record.where(line)}: the cursor gets {line['status']}"


def no_false_404(record: Record) -> Findings:
    """By height, a 404 denies no block that was confirmed before the request. By hash it denies none that a ready node must have."""
    for get in record.lines["get"] + record.lines["by-hash"]:
        if get["status"] == 404:
            win = record.confirmed.get(get["height"])
            age = get["began"] - win["t"] if win else -1
            is_false = age > STALE_S and record.blocks_above(get["height"], get["t"]) < NEWEST if get["hash"] else age > 0
            yield f"{record.where(get)}: 404 for {get['height']}, {age:.1f} s after its 201" if is_false else None


def no_false_ready(record: Record) -> Findings:
    """A ready node has a block at each of the newest 64 heights that were confirmed 5 s ago, or before its start or freeze."""
    seqs: dict[int, dict[int, int]] = {}
    for log in record.all_logs():
        seqs[id(log)] = {event["height"]: event["seq"] for event in reversed(log.of("delivered"))}
    last_seq = {id(log): max((event["seq"] for event in log.of("delivered")), default=0) for log in record.all_logs()}
    for ready in record.lines["ready"]:
        life = next((life for life in record.lives[ready["node"]] if life.began < ready["began"] and ready["t"] < life.ended), None)
        # The stream must have got as far as the node had, or what it lacked is not known.
        if not life or not life.log or ready["seq"] is None or last_seq[id(life.log)] < ready["seq"]:
            continue
        due = max(ready["began"] - STALE_S, life.began, *(thaw for thaw in life.thaws if thaw < ready["began"]))
        owed = [height for height in record.blocks_at(ready["t"])[-NEWEST:] if record.confirmed.get(height, {"t": math.inf})["t"] < due]
        lacking = [height for height in owed if seqs[id(life.log)].get(height, math.inf) > ready["seq"]]
        yield f"{record.where(ready)}: ready without {lacking[:5]}" if lacking else None


def no_silent_gap(record: Record) -> Findings:
    """Each confirmed height is delivered or in a gap: below a disk's last gap, and at the end all of them."""
    final = [record.logs[node][-1] for end in record.lines["end"] for node in end["members"]]
    for log in record.all_logs():
        top = math.inf if any(log is last for last in final) else max((gap["to"] for gap in log.of("gap")), default=0)
        settled = log.settled()
        for height in sorted(record.confirmed):
            if height <= top:
                yield None if height in settled else f"node {log.node} says nothing of {height}"


def no_false_gap(record: Record) -> Findings:
    """A gap or a 410 comes only a whole window below the newest block. No height is in two gaps, or in one and delivered."""
    for log in record.all_logs():
        told = Counter({event["height"]: 1 for event in log.of("delivered")})
        for gap in log.of("gap"):
            told.update(heights := range(gap["from"], gap["to"] + 1))
            is_early = record.blocks_above(gap["to"], gap["t"]) < RETAINED
            is_twice = any(told[height] > 1 for height in heights)
            yield f"{record.where(gap)}: a gap of {gap['from']} to {gap['to']}" if is_early or is_twice else None
    for get in record.lines["get"]:
        if get["status"] == 410:
            yield f"{record.where(get)}: 410 for {get['height']}" if record.blocks_above(get["height"], get["t"]) < RETAINED else None


def no_needless_gap(record: Record) -> Findings:
    """No gap has a confirmed block that the node could have fetched for 20 s, with that disk and in a whole network."""
    calms = [(whole["t"], settled["t"], whole["members"]) for whole, settled in zip(record.lines["whole"], record.lines["settled"])]
    for log in record.all_logs():
        for gap in log.of("gap"):
            for height in set(range(gap["from"], gap["to"] + 1)) & set(record.confirmed):
                first = max(record.confirmed[height]["t"], log.events[0]["t"])
                pruned = record.times[min(bisect_right(record.heights, height) + RETAINED - 4, len(record.times) - 1)]
                seconds = sum(max(0, min(end, pruned) - max(start, first)) for start, end, members in calms if log.node in members)
                yield f"{record.where(gap)}: it missed {height}, with {seconds:.0f} s to fetch it" if seconds > 20 else None


def none_lost(record: Record) -> Findings:
    """Two nodes besides its producer delivered each confirmed block. In the end every member serves the newest, or has pruned them."""
    holders: dict[str, set[int]] = defaultdict(set)
    for log in record.all_logs():
        for event in log.of("delivered"):
            holders[f"{event['height']} {event['hash']}"].add(log.node)
    for height, put in record.confirmed.items():
        yield None if len(holders[f"{height} {put['hash']}"] - {put["node"]}) >= 2 else f"{record.where(put)}: {height} has too few copies"
    last = {(get["node"], get["height"]): get for get in record.lines["by-hash"] if get.get("why") == "last"}
    for end in record.lines["end"]:
        for height in sorted(record.confirmed)[-NEWEST:]:
            for node in end["members"] * (record.blocks_above(height, end["t"]) < RETAINED):
                status = last.get((node, height), {}).get("status")
                yield None if status == 200 else f"in the end node {node} answers {status} for {height}"


def resumes(record: Record) -> Findings:
    """Within 60 s of all being whole, each producer gets a 201, every member is ready, and the wished witnesses are in office."""
    producers = {put["node"] for put in record.lines["put"]}
    for whole, settled in zip(record.lines["whole"], record.lines["settled"]):
        def missing(lines: list[Line], nodes: set[int], since: float = whole["t"]) -> set[int]:
            return nodes - {line["node"] for line in lines if since < line["t"] < since + RESUME_S}

        stalled, unready = missing(record.wins, producers), missing(record.lines["ready"], set(whole["members"]))
        is_fine = settled["is_working"] and not stalled
        yield None if is_fine else f"{record.where(whole)}: no 201 at {stalled or 'none'}, never ready {unready or 'none'}, or the change does not end"


def survived(record: Record) -> Findings:
    """No node ends by itself, none refuses a roster, and the run reaches its end."""
    for reload in record.lines["reload"]:
        yield None if reload["status"] == 200 else f"{record.where(reload)}: {reload['answer']}"
    for crash in record.lines["crashed"]:
        yield f"{record.where(crash)}: it ended with {crash['code']}"
    yield None if record.lines["end"] else "the run has no end"


CHECKS: list[Callable[[Record], Findings]] = [
    one_201, right_bytes, once, cursors, no_false_404, no_false_ready, no_silent_gap, no_false_gap, no_needless_gap, none_lost, resumes, survived,
]


def read(out: Path) -> list[Line]:
    with open(out / "record.jsonl") as file:
        return [json.loads(line) for line in file]


def report(out: Path, checks: list[Callable[[Record], Findings]] = CHECKS) -> bool:
    """Prints the verdicts, and returns whether all held."""
    record, has_held = Record(read(out)), True
    lines = record.lines
    waits = [round(settled["t"] - whole["t"]) for whole, settled in zip(lines["whole"], lines["settled"])]
    epochs = {status["epoch"]["hash"] for line in lines["settled"] for status in line["statuses"] if status.get("epoch")}
    print(f"== {out.name}: {len(lines['round'])} rounds, {len(epochs)} epochs, {len(record.confirmed)} of {len(record.first_put)} heights confirmed,",
          f"{len(lines['kill'])} kills, {len(lines['pause'])} pauses, {sum(start['disk'] in ('empty', 'old') for start in lines['start'])} lost disks;",
          f"working again after {waits} s; cures: {[cure['how'] for cure in lines['cure']]}; load {lines['setup'][0]['load']:.0f}")
    for check in checks:
        findings = list(check(record))
        wrong = [finding for finding in findings if finding] if findings else ["nothing was judged"]
        has_held &= not wrong
        print(f"{check.__name__:16} {'BROKE' if wrong else 'held'}: {len(wrong)} of {len(findings)}", *wrong[:2], *wrong[2:][-1:], sep="\n    ")
    return has_held


if __name__ == "__main__":
    results = [report(Path(out)) for out in sys.argv[1:]]
    sys.exit(0 if results and all(results) else 1)
