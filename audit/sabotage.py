#!/usr/bin/env python3
"""sabotage.py OUT: shows that each check can fail, by planting one lie at a time in a real record."""

import sys
from pathlib import Path

import check
from history import History, load


def change(kind, where, how, only_last=True):
    """A lie that rewrites the last matching record, or all of them. `how` gives what takes its place."""
    def lie(records):
        hits = [i for i, record in enumerate(records) if record["is"] == kind and where.items() <= record.items()]
        hits = set(hits[-1:] if only_last else hits)
        return [new for i, record in enumerate(records) for new in (how(record) if i in hits else [record])]
    return lie


def to(**fields):
    return lambda record: [{**record, **fields}]


def plus(field, amount):
    return lambda record: [{**record, field: record[field] + amount}]


def in_file(**fields):
    return lambda record: [{**record, "files": {**record["files"], "130": {**record["files"]["130"], **fields}}}]


def lies(h):
    delivery = {"node": 8, "event": "delivered", "height": 130}
    add = lambda **fields: change("event", delivery, lambda record: [record, {**record, **fields}])
    polluter = h.keys[h.hostile[0]]
    victim = next(peers["node"] for peers in reversed(h.of["peers"]) if polluter in peers["cut_off"])
    last_fed = {"witness": h.hostile[0], "from": victim, "pieces": 1, "t": h.end}
    lost = max(set(h.first_put) - set(h.confirmed))
    drop = lambda record: []
    return [
        (check.right_bytes, "a wrong body", change("get", {"status": 200}, to(answer={"sha256": "0"}))),
        (check.right_bytes, "a wrong hash", change("event", delivery, to(hash="0"))),
        (check.once, "a height twice", change("event", delivery, to(height=129))),
        (check.once, "a hole in seq", change("event", delivery, drop)),
        (check.once, "a log cut short", change("log", {"node": 8}, lambda r: [{**r, "events": r["events"][:-1]}])),
        (check.cursors, "a wiped disk takes a cursor", change("stream", {"status": 410}, to(status=200))),
        (check.cursors, "an intact disk refuses one", change("stream", {"node": 11}, to(status=410))),
        (check.on_time, "one delivery after 6 s", change("event", delivery, plus("t", 6))),
        (check.on_time, "one node 1.5 s slower", change("event", {"node": 8}, plus("t", 1.5), False)),
        (check.catch_up, "a missed block comes late", change("event", {"node": 12, "height": 100}, plus("t", 61))),
        (check.mended, "never served again", change("get", {"node": 2, "status": 200}, drop, False)),
        (check.no_silent_gap, "a block never mentioned", change("event", delivery, drop)),
        (check.no_silent_gap, "gap events left out", change("event", {"event": "gap"}, drop, False)),
        (check.no_silent_gap, "a needless gap", add(**{"event": "gap", "from": 129, "to": 129})),
        (check.no_silent_gap, "a block called skipped", add(event="skipped", first=70, last=70)),
        (check.copies, "confirmed with one copy", change("put", {"status": 201}, to(holders=[0, 4]))),
        (check.copies, "confirmed while cut off", change("put", {"alone": True}, to(status=201, answer={}))),
        (check.unconfirmed, "a lost block is passed over", change("event", {"event": "gap", "node": 8}, drop, False)),
        (check.unconfirmed, "503 for ever", change("get", {"why": "sweep", "height": lost}, to(status=503, answer={}))),
        (check.unconfirmed, "one node alone has it", add(height=lost)),
        (check.unconfirmed, "410 without a gap", change("get", {"height": 130}, to(status=410, answer={"error": "gap"}))),
        (check.files, "other manifests", change("files", {}, in_file(manifests="0"))),
        (check.files, "other bytes in a file", change("files", {}, in_file(sha256="0"))),
        (check.prompt_gaps, "a gap 41 s later", change("event", {"event": "gap"}, plus("t", 41), False)),
        (check.lost_roots, "no neighbour was killed", change("roots", {}, to(nodes=[0]))),
        (check.mended, "harmless damage", change("damage", {}, lambda r: [{**r, "after": r["before"]}])),
        (check.copies, "unconfirmed for no reason", change("put", {"height": 66}, to(status=503, answer={"error": "unconfirmed"}))),
        (check.one_block, "a rival is unconfirmed", change("put", {"why": "rival"}, to(status=503, answer={"error": "unconfirmed"}))),
        (check.answers, "404 while catching up", change("get", {"node": 1, "status": 503}, to(status=404, height=90))),
        (check.answers, "an answer after 5 s", change("get", {"why": "sweep"}, to(took=5.1))),
        (check.ready, "ready too soon", change("ready", {"node": 12, "status": 200}, to(seq=10))),
        (check.one_block, "a rival is signed", change("put", {"why": "rival"}, to(status=201))),
        (check.fair, "an honest peer cut off", change("peers", {}, to(cut_off={h.keys[4]: 1}))),
        (check.cut_off, "21 bad pieces", change("peers", {"node": victim}, to(cut_off={polluter: 21}))),
        (check.cut_off, "a cut-off forgotten", change("peers", {"node": victim}, lambda r: [r, {**r, "cut_off": {}}])),
        (check.cut_off, "a polluter is still fed", lambda records: records + [
            {"is": "bad-pieces-sent", "t": h.end - 1, "witness": h.hostile[0], "to": victim, "sent": 50, "round_trip_us": 0},
            {"is": "pieces-received", **last_fed}]),
        (check.clean, "an invalid piece", change("pieces-received", {"from": 4}, to(invalid=1))),
        (check.neighbours, "13 neighbours", change("peers", {}, to(neighbours=h.keys[:13]))),
        (check.lean, "half as much again", change("usage", {"mark": "calm over"}, plus("received", 32 << 20), False)),
        (check.footprint, "600 MiB", change("usage", {"node": 4}, to(rss_mib=600))),
        (check.api, "403 becomes 201", change("api", {"expected": 403}, to(status=201))),
    ]


def main():
    records = load(Path(sys.argv[1]))
    history, missed = History(records), 0
    for judged, name, lie in lies(history):
        new = set(check.judge(judged, History(lie(records)))[0]) - set(check.judge(judged, history)[0])
        missed += not new
        print(f"{judged.__name__:14} {name:28} {'caught: ' + min(new)[:90] if new else 'NOT CAUGHT'}")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
