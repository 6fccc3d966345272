#!/usr/bin/env python3
"""stream_check.py OUT: judges a record of streams.py, and then plants lies in it. Exits with 1 on a breach, or if a lie goes unnoticed."""

import math
import sys
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Sequence
from pathlib import Path
from typing import Any

import check
import further
import strict
from blake3 import blake3
from history import History, load

Row = dict[str, Any]
Verdict = Generator[str, None, str]


def bytes_of(recipe: Iterable[Sequence[int]]) -> bytes:
    """A block is recorded as the seed and length of each of its parts."""
    return b"".join(blake3(b"%d" % seed).digest(length=size) for seed, size in recipe)


def continuations(h: History, beginning: Row) -> set[str]:
    """The hashes of the longer blocks that clients made for this height with this beginning."""
    blocks = (block for block in h.of["block"] if block["height"] == beginning["height"] and block["size"] > beginning["size"])
    return {block["hash"] for block in blocks if blake3(bytes_of(block["recipe"])[: beginning["size"]]).hexdigest() == beginning["hash"]}


def deliveries(h: History) -> list[Row]:
    return [event for event in h.of["event"] if event["event"] == "delivered"]


def uploaded(h: History) -> dict[tuple[int, str], float]:
    """The earliest time at which the body of each block can have ended."""
    times: dict[tuple[int, str], float] = {}
    for put in h.of["put"]:
        name = put["height"], put["hash"]
        times[name] = min(times.get(name, math.inf), put.get("ended", put["began"]) or math.inf)
    return times


def leaves_early(h: History) -> Verdict:
    ended = {height: put["ended"] for height, put in h.first_put.items() if put.get("ended")}
    heights = {row["height"] for row in h.of["early"]
               if row["size"] and row["first"] < ended.get(row["height"], 0) and row["node"] != h.first_put[row["height"]]["node"]}
    if not heights:
        yield "no relay showed a byte before its body had ended"
    return f"relays showed {len(heights)} of {len(ended)} finished first tries before their end"


def only_whole(h: History) -> Verdict:
    times, claims = uploaded(h), deliveries(h) + [put | put["answer"] for put in h.of["put"] if put["status"] in (200, 201)]
    for claim in claims:
        if claim["t"] < times.get((claim["height"], claim["hash"]), math.inf):
            yield f"{h.when(claim)} had a block at {claim['height']} whose body had not ended"
    return f"{len(claims)} deliveries and confirmations; {dict(Counter(row['name'] for row in h.of['mishap']))}"


def binds(h: History) -> Verdict:
    """What a reader got or an error named is a beginning of what a client sent, and of the block at that height."""
    seen = [row for row in h.of["early"] if row["size"]] + [put | put["answer"]["begun"] for put in h.of["put"] if put["answer"].get("begun")]
    forgotten = {row["height"] for row in h.of["forgotten"]}
    for row in {(row["height"], row["size"], row["hash"]): row for row in seen}.values():
        if not (allowed := continuations(h, row)):
            yield f"{h.when(row)} showed a beginning of {row['height']} that nobody sent"
        elif row["height"] not in forgotten and {event["hash"] for event in deliveries(h) if event["height"] == row["height"]} - allowed:
            yield f"{h.when(row)} showed a beginning of {row['height']}, and the block begins otherwise"
    return f"{len(seen)} beginnings at {len({row['height'] for row in seen})} heights"


def answers(h: History) -> Verdict:
    times, winner = uploaded(h), {event["height"]: event["hash"] for event in deliveries(h)}
    for put in h.of["put"]:
        height, answer = put["height"], put["answer"]
        if put["status"] in (200, 201) and not put["hash"] == answer["hash"] == winner.get(height):
            yield f"{h.when(put)} confirmed bytes for {height} that are not its block"
        elif put["status"] == 410 or put["status"] == 409 and put["hash"] == winner.get(height):
            yield f"{h.when(put)} wrongly refused a block at {height}: {answer}"
        elif put["status"] in (408, 409, 413) and not answer.get("begun") and put["t"] < times.get((height, winner.get(height, "")), math.inf):
            if put["status"] == 409 or any(row["height"] == height and row["size"] for row in h.of["early"]):
                yield f"{h.when(put)} named no signed beginning of {height}: {answer}"
        elif put["status"] not in (0, 200, 201, 409, 503) and not (h.phase_at(put["t"]) == "limits" and put["status"] in (400, 408, 413)):
            yield f"{h.when(put)} said {put['status']} {answer}"
    created = Counter(put["height"] for put in h.of["put"] if put["status"] == 201)
    yield from (f"{count} calls got 201 for {height}" for height, count in created.items() if count > 1)
    yield from (f"no block was taken for {row['height']}" for row in h.of["owed"] if row["height"] not in h.confirmed)
    return str(dict(Counter(f"{put['status']} {put['answer'].get('error', '')}{' begun' * ('begun' in put['answer'])}".strip() for put in h.of["put"])))


def readers(h: History) -> Verdict:
    names = {(event["node"], event["height"], event["hash"], event["size"]) for event in deliveries(h)}
    for row in h.of["early"]:
        end = row["end"]
        if not row["is_joined"]:
            yield f"{h.when(row)} skipped or repeated bytes of {row['height']}"
        if end["event"] == "whole" and end["hash"] not in continuations(h, row):
            yield f"{h.when(row)} said `whole` of a block at {row['height']} that does not begin with what it had shown"
        if end["event"] == "whole" and (row["node"], row["height"], end["hash"], end["size"]) not in names and h.is_up(row["node"], row["t"], row["t"] + 1):
            yield f"{h.when(row)} said `whole` of a block at {row['height']} that it never delivered"
        if end["event"] == "error" and row["height"] >= h.oldest_kept(row["t"]):
            yield f"{h.when(row)} ended a reader of {row['height']} above the watermark: {end}"
    if not any(row["end"]["event"] == "withdrawn" for row in h.of["early"]):
        yield "no reader met a withdrawal"
    ended = {(row["node"], row["height"]) for row in h.of["early"] if row["end"]["event"] in ("whole", "error")}
    yield from (f"the reader of {height} at node {node} never ended" for node in h.honest for height in h.first_put if (node, height) not in ended)
    return str(dict(Counter(row["end"]["event"] + " with bytes" * bool(row["size"]) for row in h.of["early"])))


def undisputed(h: History) -> Verdict:
    forgotten = {row["height"] for row in h.of["forgotten"]}
    yield from (f"{h.when(row)} disputed {row['height']}" for row in h.of["event"] if row["event"] == "disputed" and row["height"] not in forgotten)
    return f"through {len(h.of['kill'])} kills and {len(h.of['pause'])} pauses"


def lies(h: History, rows: list[Row]) -> list[tuple[Callable[[History], Verdict], str, list[Row]]]:
    read = next(row for row in h.of["early"] if row["size"] and row["end"]["event"] == "whole")
    delivery = next(row for row in deliveries(h) if row["height"] == read["height"])
    created = next(put for put in h.of["put"] if put["status"] == 201)
    refused = next(put for put in h.of["put"] if put["status"] == 409 and "begun" in put["answer"])
    return [
        (leaves_early, "nothing early", [row for row in rows if row["is"] != "early"]),
        (only_whole, "a delivery too soon", [*rows, delivery | {"t": h.zero}]),
        (binds, "invented bytes", [*rows, read | {"hash": "0"}]),
        (binds, "a block that begins otherwise", [*rows, delivery | {"hash": "0"}]),
        (answers, "two 201s", [*rows, created]),
        (answers, "a confirmed rival", [*rows, created | {"status": 200, "hash": "0"}]),
        (answers, "a conflict with nothing", [*rows, refused | {"t": h.zero, "answer": {"error": "conflict"}}]),
        (readers, "no withdrawal", [*rows, read | {"hash": "0"}]),
        (readers, "an early error", [*rows, read | {"end": {"event": "error"}}]),
        (readers, "a reader left waiting", [row for row in rows if row is not read]),
        (undisputed, "a dispute", [*rows, delivery | {"event": "disputed"}]),
    ]


def main(out: Path) -> bool:
    rows = load(out)
    h, is_good = History(rows), True
    print(f"seed {h.of['seed'][0]['seed']}; {check.machine(h)}")
    # `answers` stands for `repeats`, which knows only one block for a height.
    shared = [promise for promise in check.TOLD if promise is not strict.repeats]
    for promise in [leaves_early, only_whole, binds, answers, readers, undisputed, strict.cases, further.all_or_none, strict.no_needless_gap, *shared]:
        breaches, summary = check.judge(promise, h)
        is_good &= not breaches
        print(f"{promise.__name__:14} {f'BROKEN x{len(breaches)}' if breaches else 'held':11} {summary}", *breaches[:10], sep="\n    ")
    for judge, lie, planted in lies(h, rows):
        is_caught = len(list(judge(History(planted)))) > len(list(judge(h)))
        is_good &= is_caught
        print(f"{'sabotage':14} {'caught' if is_caught else 'BROKEN':11} {lie}")
    return is_good


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
