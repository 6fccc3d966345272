#!/usr/bin/env python3
"""Judges the record of a voyage: `voyage_check.py OUT`. Each judge yields the rows that break its promise, and returns what it looked at."""

import bisect
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

Row = dict[str, Any]
Verdict = Generator[Row, None, str]
NEVER = {"t": math.inf, "seq": math.inf}
FAULTS = ("kill", "start", "pause", "resume")


def load(out: Path) -> list[Row]:
    rows = sorted((json.loads(line) for line in (out / "record.jsonl").read_text().split("\n")[:-1]), key=lambda row: row["t"])
    for file in out.glob("testimony-*"):
        rows += [json.loads(line) | {"is": "testimony", "t": 0} for line in file.read_text().split("\n")[:-1] if '"invalid"' in line]
    return rows


def error(row: Row) -> str:
    return str(row.get("error", {}).get("error"))


class Record:
    def __init__(self, rows: list[Row]) -> None:
        self.of: dict[str, list[Row]] = defaultdict(list)
        for row in rows:
            self.of[row["is"]].append(row)
        self.plan = self.of["setup"][0]
        self.members, self.honest = range(self.plan["members"]), range(self.plan["members"] + self.plan["followers"])
        self.calm, self.end = self.of["calm"][0]["t"], self.of["end"][0]["t"]
        self.blocks = {block["height"]: block for block in self.of["block"]}
        self.made_at = [block["t"] for block in self.of["block"]]
        self.bytes_up_to = [0, *itertools.accumulate(block["size"] for block in self.of["block"])]
        self.taken: dict[int, Row] = {}
        for put in self.of["put"]:
            if put["status"] in (200, 201, 202):
                self.taken.setdefault(put["height"], put)
        self.confirmed = {} if self.plan["is_hosted"] else self.taken
        self.delivered: dict[tuple[int, int], dict[int, Row]] = defaultdict(dict)
        self.gaps: dict[tuple[int, int], dict[int, Row]] = defaultdict(dict)
        for event in self.of["event"]:
            if event["event"] == "delivered":
                self.delivered[event["node"], event["disk"]].setdefault(event["height"], event)
            elif event["event"] == "gap":
                for height in range(event["from"], min(event["to"], len(self.blocks)) + 1):
                    self.gaps[event["node"], event["disk"]].setdefault(height, event)
        self.acts = {node: sorted((act for kind in FAULTS for act in self.of[kind] if act["node"] == node), key=lambda act: act["t"]) for node in self.honest}
        self.new_disks = {node: [act["t"] for act in self.acts[node] if act.get("disk") in ("empty", "old")] for node in self.honest}
        # What must be at every node in the end. A 202 promises only the producer's disk.
        self.lasting = set(self.confirmed) | {height for node in self.members for height in self.delivered[self.disk(node, self.end)]}
        self.lasting |= {height for height, put in self.taken.items() if self.disk(put["node"], self.end)[1] == put["disk"]}

    def disk(self, node: int, t: float) -> tuple[int, int]:
        return node, bisect.bisect(self.new_disks[node], t)

    def newest(self, t: float) -> int:
        return bisect.bisect(self.made_at, t)

    def must_be_kept(self, height: int, t: float) -> bool:
        """Whether the block is among the newest 128, or younger than `retain_seconds` and within the bytes of a window of 8 MiB blocks."""
        newest, is_young = self.newest(t), t - self.blocks[height]["t"] < self.plan["retain_seconds"] - 1
        return bool(height > newest - 128 or is_young and self.bytes_up_to[newest] - self.bytes_up_to[height - 1] <= 128 << 23)

    def is_left_alone(self, node: int, start: float, end: float) -> bool:
        last = [act["is"] for act in self.acts[node] if act["t"] <= start][-1:]
        return last in (["start"], ["resume"]) and not any(start < act["t"] <= end for act in self.acts[node])

    def came_back(self, node: int, t: float) -> float:
        """The node's last start, or the end of its last pause of a second or more."""
        acts = [act for act in self.acts[node] if act["t"] < t]
        thaws = [act["t"] for before, act in itertools.pairwise(acts) if act["is"] == "resume" and act["t"] - before["t"] >= 1]
        return float(max(thaws + [act["t"] for act in acts if act["is"] == "start"], default=0))

    def most_held(self, height: int, since: float, until: float) -> bool:
        """Whether most members had delivered the block by `since`, on the disks that they still had at `until`."""
        return 2 * sum(self.delivered[self.disk(node, until)].get(height, NEVER)["t"] < since for node in self.members) > len(self.members)


def right_bytes(r: Record) -> Verdict:
    rows = [row for row in r.of["get"] if row["status"] == 200] + [event for event in r.of["event"] if event["event"] == "delivered"]
    yield from (row for row in rows if row["hash"] != r.blocks.get(row["height"], {}).get("hash"))
    return f"{len(rows)} deliveries and reads"


def once(r: Record) -> Verdict:
    """Also that a reader who resumes misses nothing, and that a height is delivered or in one gap."""
    counts: Counter[tuple[int, int]] = Counter()
    for event in r.of["event"]:
        disk = event["node"], event["disk"]
        if event["event"] == "delivered":
            counts[disk] += 1
            if r.delivered[disk][event["height"]] is not event or event["seq"] != counts[disk] or event["height"] in r.gaps[disk]:
                yield event
        elif event["event"] == "error" or event["event"] == "gap" and any(r.gaps[disk].get(height, event) is not event for height in (event["from"], event["to"])):
            yield event
    yield from (stream for stream in r.of["stream"] if stream["status"] == 410)
    return f"{len(counts)} disks"


def one_block(r: Record) -> Verdict:
    """Other bytes for a signed height are never taken, after any disk, and the only bytes never conflict."""
    rivals = [put for put in r.of["put"] if put["why"] == "rival" and put["hash"] != r.blocks[put["height"]]["hash"]]
    yield from (put for put in rivals if 200 <= put["status"] < 300 or error(put) == "unconfirmed")
    yield from (put for put in r.of["put"] if put["why"] != "rival" and put["status"] == 409)
    yield from (event for event in r.of["event"] if event["event"] == "disputed")
    return f"rivals got {dict(Counter(put['status'] for put in rivals))}"


def answers(r: Record) -> Verdict:
    """Each kind of finality has its own statuses, and a producer under witnesses that keeps its disk needs no word."""
    is_hosted = r.plan["is_hosted"]
    for put in r.of["put"]:
        if put["status"] not in (0, 409, 410, 503, *((202,) if is_hosted else (200, 201))) or put["named"] not in (None, put["hash"]):
            yield put
        if error(put) == "outdated" and not is_hosted and put["disk"] == 1:
            yield put
    yield from (get for get in r.of["get"] if get["status"] not in (200, 410, 503, *(() if is_hosted else (404, 424))))
    yield from (switch for switch in r.of["switch"] if switch["status"] != 204)
    return f"puts got {dict(Counter(error(put) if put['status'] >= 400 else put['status'] for put in r.of['put'] if put['why'] != 'rival'))}"


def never_denied(r: Record) -> Verdict:
    """By hash, a 404 may also mean that the witnesses have pruned the block."""
    gets = [get for get in r.of["get"] if get["status"] != 200 and r.confirmed.get(get["height"], NEVER)["t"] < get["began"]]
    yield from (get for get in gets if get["status"] == 404 and (r.must_be_kept(get["height"], get["t"]) or not get["by_hash"]))
    return f"{len(gets)} errors for confirmed blocks, {sum(get['node'] not in r.members for get in gets)} of them at followers"


def ready(r: Record) -> Verdict:
    """As the guarantees define it, or under the host's finality its page. The `seq` that follows the answer shows what the node had."""
    rows, oldest = [row for row in r.of["ready"] if row["status"] == 200], 0.0
    for row in rows:
        node, began, newest = row["node"], row["began"], r.newest(row["t"])
        own = r.delivered[node, row["disk"]]
        # The reader may not have seen the last events of a disk that was then lost.
        if len(own) < row["seq"]:
            continue
        for height in range(max(1, newest - 63), newest + 1):
            if own.get(height, NEVER)["seq"] > row["seq"]:
                since = r.confirmed.get(height, NEVER)["t"]
                oldest = max(oldest, began - since)
                if r.most_held(height, began - 5, row["t"]) if r.plan["is_hosted"] else since < max(began - 5, r.came_back(node, began)):
                    yield row | {"lacks": height, "confirmed_s_ago": began - since}
                    break
    return f"{len(rows)} times ready" + f", at worst without a block confirmed {oldest:.2f} s before" * bool(r.confirmed)


def awaits_host(r: Record) -> Verdict:
    """Under the host's finality, no process is ready before its position, or signs before its word."""
    if not r.plan["is_hosted"]:
        return "does not apply"
    told = {(row["is"], row["node"], row["life"]): row["began"] for row in reversed(r.of["position"] + r.of["word"])}
    yield from (row for row in r.of["ready"] if row["status"] == 200 and row["t"] < told.get(("position", row["node"], row["life"]), math.inf))
    fresh = [put for put in r.of["put"] if put["status"] == 202 and put["why"] == "first"]
    yield from (put for put in fresh if put["t"] < told.get(("word", put["node"], put["life"]), math.inf))
    return f"{len(told)} first calls"


def small_side(r: Record) -> Verdict:
    """No node that has been cut off with a minority for 5 s is ready, and nor is a majority that is cut off with empty disks."""
    count = 0
    for island in r.of["island"]:
        rows = [row for row in r.of["ready"] if row["node"] in island["nodes"] and island["began"] < row["t"] < island["t"]]
        count += len(rows)
        yield from (row for row in rows if row["status"] == 200)
    for cut, heal in zip(r.of["links"], r.of["links"][1:], strict=False):
        if 2 * len(set(cut["cut"]) & set(r.members)) < len(r.members):
            rows = [row for row in r.of["ready"] if row["node"] in cut["cut"] and cut["t"] + 5.2 < row["began"] and row["t"] < heal["t"]]
            count += len(rows)
            yield from (row for row in rows if row["status"] == 200)
    return f"{count} answers"


def kept(r: Record) -> Verdict:
    """A delivery stays readable for as long as its block must be kept."""
    by_time = 0
    for get in r.of["get"]:
        height = get["height"]
        if r.delivered[get["node"], get["disk"]].get(height, NEVER)["t"] < get["began"] and r.must_be_kept(height, get["t"]):
            by_time += height <= r.newest(get["t"]) - 160
            if get["status"] != 200 and error(get) != "busy":
                yield get
    return f"{by_time} reads of blocks that only their age kept"


def no_loss(r: Record) -> Verdict:
    """In the end each lasting block is delivered or in a gap at every node, and the newest 64 are served."""
    newest = sorted(r.lasting)[-64:]
    for node in r.honest:
        disk = r.disk(node, r.end)
        lacks = [height for height in sorted(r.lasting) if r.delivered[disk].get(height, NEVER)["t"] > r.end and (height in newest or height not in r.gaps[disk])]
        if lacks:
            yield {"node": node, "t": r.end, "count": len(lacks), "lacks": lacks[:20]}
    yield from (get for get in r.of["get"] if get["why"] == "sweep" and get["height"] in newest and get["status"] != 200)
    return f"{len(r.lasting)} of {len(r.blocks)} blocks"


def no_needless_gap(r: Record) -> Verdict:
    """A disk misses no small block that was made in its time, since every absence is far shorter than `retain_seconds`."""
    if r.plan["is_near"]:
        return "does not apply"
    for (node, disk), gaps in list(r.gaps.items()):
        missed = [height for height in gaps if height in r.lasting and r.blocks[height]["t"] > r.new_disks[node][disk - 1]]
        if missed:
            yield gaps[missed[0]] | {"missed": len(missed)}
    return f"{sum(map(len, r.gaps.values()))} heights in gaps"


def in_order(r: Record) -> Verdict:
    """Overlapping calls that are sent in order and repeated at once lose no height, unless the producer was struck or given a word."""
    calls = defaultdict(list)
    for put in r.of["put"]:
        if put["why"] != "rival":
            calls[put["height"]].append(put)
    lost = [puts for puts in calls.values() if puts[-1]["status"] == 410]
    for puts in lost:
        first, last = puts[0], puts[-1]
        is_prompt = all(b["sent"] - a["t"] < 1 for a, b in itertools.pairwise(puts)) and first["sent"] - first["began"] < 1
        has_word = any(word["node"] == last["node"] and word["height"] >= last["height"] and word["began"] < last["t"] for word in r.of["word"])
        if is_prompt and not has_word and r.is_left_alone(last["node"], first["began"] - 0.1, last["t"]):
            yield last | {"answers": [error(put) for put in puts][-5:], "over_s": last["t"] - first["began"]}
    return f"{len(lost)} of {len(calls)} heights ended in 410"


def formats(r: Record) -> Verdict:
    """A block has the format of its producer's last switch at or below it, if the disk has lasted and no later switch can have replaced it."""
    counts: Counter[int] = Counter()
    for row in r.of["format"]:
        owner = (row["height"] - 1) % r.plan["producers"]
        switches = [switch for switch in r.of["switch"] if switch["node"] == owner]
        last = [{"format": 2, "disk": 1, "height": 1}, *(switch for switch in switches if switch["height"] <= row["height"])][-1]
        # A node remembers one format before its last switch, so a block that waits through two switches may get either.
        replaced_at, forgotten_at, *_ = [switch["began"] for switch in switches if switch["height"] > row["height"]] + [math.inf] * 2
        if r.taken.get(row["height"], NEVER)["t"] > forgotten_at:
            continue
        own = range(row["height"], last["height"] - 1, -r.plan["producers"])
        if r.disk(owner, row["t"])[1] == last["disk"] and any(r.taken.get(height, NEVER)["t"] < replaced_at for height in own):
            counts[row["format"]] += 1
            if row["format"] != last["format"]:
                yield row
    return f"headers by format: {dict(counts)}"


def reports(r: Record) -> Verdict:
    """No report of an honest member says what was never so, and in the end every member has everyone's present one."""
    keys, count = r.plan["keys"], 0
    final = {row["node"]: row for row in r.of["network"] if row["t"] < r.end}
    for row in r.of["network"]:
        for member in r.members:
            report, moves = row["reports"][keys[member]], [move for move in r.of["move"] if move["node"] == member and move["t"] < row["t"]]
            if report:
                count += 1
                ever = {address for move in moves for address in move["addresses"]}
                if report["height"] > r.newest(row["t"]) or not {*report["advertised"], *report["proven"]} <= ever or report["formats"] != [1, 2]:
                    yield {"node": row["node"], "t": row["t"], "of": member, **report}
            if row is final.get(row["node"]) and row["node"] in r.members:
                now, highest = moves[-1]["addresses"] if moves else [], max(r.delivered[r.disk(member, r.end)], default=0)
                is_present = report and not report["silent"] and report["height"] == highest and report["advertised"] == now
                if not is_present or member != row["node"] and report["proven"] != now:
                    yield {"node": row["node"], "t": row["t"], "of": member, "report": report, "highest": highest, "is_at": now}
    return f"{count} reports, {len(r.of['move'])} moves"


def bans(r: Record) -> Verdict:
    """`fair`, `cut-off`, and `clean` by the attackers' testimony."""
    honest = {r.plan["keys"][node] for node in r.honest}
    for row in r.of["peers"]:
        if any(peer["key"] in honest or peer["bad_pieces"] > 20 for peer in row["cut_off"]):
            yield row | {"neighbours": None}
    yield from (row for row in r.of["testimony"] if row["invalid"] and row["from"] in r.members)
    return f"{len({(row['node'], peer['key']) for row in r.of['peers'] for peer in row['cut_off']})} pairs banned, {len(r.of['lift'])} lifts"


def resumes(r: Record) -> Verdict:
    """No node ends by itself, no put goes unanswered for 150 s, and all are ready in the end."""
    yield from r.of["stalled"] + [crash for crash in r.of["crashed"] if crash["node"] in r.honest]
    last = {row["node"]: row for row in r.of["ready"] if row["t"] < r.end}
    yield from (last.get(node, {"node": node, "t": r.end}) for node in r.honest if last.get(node, {}).get("status") != 200)
    threads = {row["node"] for row in r.of["threads"] if {"reader", "sender"} <= set(row["names"])}
    acts = Counter(act.get("disk", act["is"]) for acts in r.acts.values() for act in acts[1:] if act["is"] in ("start", "pause"))
    return f"{dict(acts)} and {len(r.of['links']) // 2} cuts; {len(threads)} nodes had a reader and a sender"


def times(r: Record) -> str:
    """Measured only, since the machine is shared."""
    late = [block for block in r.of["block"] if block["t"] > r.calm + 6 and block["height"] in r.taken]
    spans = sorted(r.delivered[r.disk(node, r.end)].get(block["height"], NEVER)["t"] - block["t"] for block in late for node in r.members) or [math.nan]
    loads = [round(r.of[name][0]["load"]) for name in ("storm", "calm", "end")]
    return f"from 6 s after the last fault, members took {spans[len(spans) // 2]:.2f} s at p50 and {spans[len(spans) * 99 // 100]:.2f} s at p99; the load was {loads}"


JUDGES: list[Callable[[Record], Verdict]] = [
    *(right_bytes, once, one_block, answers, never_denied, ready, awaits_host, small_side),
    *(kept, no_loss, no_needless_gap, in_order, formats, reports, bans, resumes),
]


def hear(verdict: Verdict) -> tuple[list[Row], str]:
    breaches = []
    while True:
        try:
            breaches.append(next(verdict))
        except StopIteration as end:
            return breaches, end.value


def report(rows: list[Row]) -> bool:
    """Prints the verdicts, and says whether any promise broke."""
    record, has_broken = Record(rows), False
    for judge in JUDGES:
        breaches, seen = hear(judge(record))
        print(f"{judge.__name__}: {f'BROKE {len(breaches)} times' if breaches else 'held'}; {seen}")
        for row in breaches[:3]:
            print(f"    at {row['t'] - record.plan['t']:.2f} s: {json.dumps(row)[:500]}")
        has_broken |= bool(breaches)
    print(times(record))
    return has_broken


if __name__ == "__main__":
    sys.exit(report(load(Path(sys.argv[1]))) if len(sys.argv) == 2 else __doc__)
