#!/usr/bin/env python3
"""Plants one lie at a time in records of voyages: `voyage_sabotage.py OUT...`. It exits with 1 if a lie goes unnoticed, or fits no record."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import voyage_check as judges
from voyage_check import NEVER, Record, Row, Verdict, hear, load


class Lie(NamedTuple):
    """The first row of a kind that fits gets other fields. The kind "lost" deletes it."""

    judge: Callable[[Record], Verdict]
    kind: str
    fits: Callable[[Record, Row], object]
    fields: Row


def is_delivery(_: Record, row: Row) -> bool:
    return bool(row["event"] == "delivered")


def is_old_news(r: Record, row: Row) -> bool:
    """An answer of "ready" that came when most members had long had one of the newest blocks."""
    height = r.newest(row["t"]) - 40
    return row["status"] == 200 and height > 0 and r.most_held(height, row["began"] - 6, row["t"]) and r.taken.get(height, NEVER)["t"] < row["began"] - 6


def is_kept_by_age(r: Record, row: Row) -> bool:
    is_delivered = r.delivered[row["node"], row["disk"]].get(row["height"], NEVER)["t"] < row["began"]
    return is_delivered and row["status"] == 200 and row["height"] < r.newest(row["t"]) - 160 and r.must_be_kept(row["height"], row["t"])


def is_long_cut_off(r: Record, row: Row) -> bool:
    cut = [links for links in r.of["links"] if links["t"] < row["t"]][-1]
    return row["status"] == 503 and row["node"] in cut["cut"] and len(cut["cut"]) < 3 and row["began"] > cut["t"] + 6


def is_last_at_a_member(r: Record, row: Row) -> bool:
    return row is [each for each in r.of[row["is"]] if each["node"] == 1 and each["t"] < r.end][-1] if row["t"] > r.end - 3 else False


def is_on_last_disk(r: Record, row: Row) -> bool:
    return is_delivery(r, row) and row["height"] in r.taken and r.disk(row["node"], r.end)[1] == row["disk"] == 1


def lies(keys: list[str]) -> dict[str, Lie]:
    report = {"height": 0, "advertised": [], "proven": [], "formats": [1, 2], "silent": False}
    return {
        "other bytes are served": Lie(judges.right_bytes, "get", lambda _, row: row["status"] == 200, {"hash": "00"}),
        "other bytes are delivered": Lie(judges.right_bytes, "event", is_delivery, {"hash": "00"}),
        "a height is delivered twice": Lie(judges.once, "event", lambda r, row: is_delivery(r, row) and row["seq"] == 30 and row["height"] != 15, {"height": 15}),
        "a reader misses an event": Lie(judges.once, "event", is_delivery, {"is": "lost"}),
        "a cursor is refused": Lie(judges.once, "stream", lambda _, row: True, {"status": 410}),
        "a rival is signed": Lie(judges.one_block, "put", lambda _, row: row["why"] == "rival", {"status": 202}),
        "the only bytes conflict": Lie(judges.one_block, "put", lambda _, row: row["why"] == "again", {"status": 409}),
        "a 201 under the host": Lie(judges.answers, "put", lambda _, row: row["status"] == 202, {"status": 201}),
        "a 404 under the host": Lie(judges.answers, "get", lambda r, _: r.plan["is_hosted"], {"status": 404}),
        "a follower denies a block": Lie(
            judges.never_denied, "get", lambda r, row: row["node"] not in r.members and row["why"] == "sweep" and row["height"] in r.confirmed, {"status": 404}
        ),
        "ready without blocks, under witnesses": Lie(judges.ready, "ready", lambda r, row: r.confirmed and is_old_news(r, row), {"seq": 0}),
        "ready without blocks, under the host": Lie(judges.ready, "ready", lambda r, row: not r.confirmed and is_old_news(r, row), {"seq": 0}),
        "ready before the position": Lie(judges.awaits_host, "position", lambda r, _: r.plan["is_hosted"], {"began": 1e12}),
        "signed before the word": Lie(judges.awaits_host, "put", lambda r, row: r.plan["is_hosted"] and row["why"] == "first", {"status": 202}),
        "a minority is ready": Lie(judges.small_side, "ready", is_long_cut_off, {"status": 200}),
        "an island is ready": Lie(
            judges.small_side, "ready", lambda r, row: any(row["node"] in at["nodes"] and at["began"] < row["t"] < at["t"] for at in r.of["island"]), {"status": 200}
        ),
        "a young block is pruned": Lie(judges.kept, "get", is_kept_by_age, {"status": 410}),
        "a gap is silent": Lie(judges.no_loss, "event", is_on_last_disk, {"is": "lost"}),
        "a new block is not served": Lie(
            judges.no_loss, "get", lambda r, row: row["why"] == "sweep" and row["height"] == max(r.lasting) and row["status"] == 200, {"status": 503}
        ),
        "a short absence loses a block": Lie(
            judges.no_needless_gap, "event", lambda r, row: not r.plan["is_near"] and is_on_last_disk(r, row), {"event": "gap", "from": 15, "to": 20}
        ),
        "a call is overtaken": Lie(judges.in_order, "put", lambda _, row: row["why"] == "first" and row["status"] == 201, {"status": 410}),
        "a switch is ignored": Lie(judges.formats, "format", lambda r, row: row["format"] == 1, {"format": 2}),
        "a report has a height to come": Lie(judges.reports, "network", lambda _, row: True, {"reports": dict.fromkeys(keys, report | {"height": 1 << 30})}),
        "a report has a false address": Lie(judges.reports, "network", lambda _, row: True, {"reports": dict.fromkeys(keys, report | {"proven": ["x"]})}),
        "reports stay old": Lie(judges.reports, "network", is_last_at_a_member, {"reports": dict.fromkeys(keys, report)}),
        "an honest node is banned": Lie(judges.bans, "peers", lambda _, row: True, {"cut_off": [{"key": keys[0], "bad_pieces": 1}]}),
        "21 bad pieces": Lie(judges.bans, "peers", lambda _, row: True, {"cut_off": [{"key": "", "bad_pieces": 21}]}),
        "an honest node sends poison": Lie(judges.bans, "peers", lambda _, row: True, {"is": "testimony", "invalid": 1, "from": 1}),
        "a node ends by itself": Lie(judges.resumes, "usage", lambda _, row: True, {"is": "crashed"}),
        "a node stays unready": Lie(judges.resumes, "ready", is_last_at_a_member, {"status": 503}),
    }


def main(outs: list[str]) -> bool:
    noticed: dict[str, bool] = {}
    for out in outs:
        rows = load(Path(out))
        record = Record(rows)
        for name, lie in lies(record.plan["keys"]).items():
            if name not in noticed and (row := next((row for row in record.of[lie.kind] if lie.fits(record, row)), None)):
                planted = Record([each | lie.fields if each is row else each for each in rows])
                noticed[name] = len(hear(lie.judge(planted))[0]) > len(hear(lie.judge(record))[0])
    for name in lies([""]):
        print(f"{name}: {'fits no record' if name not in noticed else 'noticed' if noticed[name] else 'UNNOTICED'}")
    return all(noticed.get(name) for name in lies([""]))


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]) if sys.argv[1:] else __doc__)
