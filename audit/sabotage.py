#!/usr/bin/env python3
"""sabotage.py OUT: shows that each check can fail, by planting one lie at a time in a real record."""

import sys
from pathlib import Path

import check
import further
import strict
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


def drop(record):
    return []


def dropping(queue, share):
    """A lie in which a queue has dropped that share of all that it was offered, by the end of each phase."""
    def how(record):
        offered = record["counts"].get(queue, [0])[0]
        return [{**record, "counts": {**record["counts"], queue: [offered, int(share * offered)]}}]
    return change("queues", {}, how, False)


def about_faults(h):
    delivery = {"node": 8, "event": "delivered", "height": 130}
    add = lambda **fields: change("event", delivery, lambda record: [record, {**record, **fields}])
    polluter = h.keys[h.hostile[0]]
    victim = next(peers["node"] for peers in reversed(h.of["peers"]) if polluter in peers["cut_off"])
    last_fed = {"witness": h.hostile[0], "from": victim, "pieces": 1, "t": h.end}
    lost = max(set(h.first_put) - set(h.confirmed))
    unlied = next(get["node"] for get in h.of["get"]
                  if (get["why"], get["height"]) == ("sweep", lost) and not h.has_listed(get, h.hostile[1:]))
    return [
        (check.right_bytes, "a wrong body", change("get", {"status": 200}, to(answer={"hash": "0", "size": 1}))),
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
        (check.watermark, "a needless gap", add(**{"event": "gap", "from": lost, "to": lost}), "had to fetch"),
        (check.watermark, "a delivered block in a gap", add(**{"event": "gap", "from": 1, "to": 1}), "both"),
        (check.watermark, "a gap twice", change("event", {"event": "gap"}, lambda r: [r, r]), "second gap"),
        (check.watermark, "410 for a retained block", change("get", {"height": 130}, to(status=410)), "had to keep"),
        (check.watermark, "a 410 taken back", change("get", {"status": 410}, lambda r: [
            r, {**r, "began": r["t"] + 0.1, "t": r["t"] + 0.2, "status": 200}]), "after a 410"),
        (check.copies, "confirmed with one copy", change("put", {"status": 201}, to(holders=[0, 4]))),
        (check.copies, "confirmed while cut off", change("put", {"alone": True}, to(status=201, answer={}))),
        (check.unconfirmed, "503 for ever", change("get", {"why": "sweep", "height": lost}, to(status=503, answer={}))),
        (check.unconfirmed, "fetching with no liar about", change("get", {"why": "sweep", "height": lost, "node": unlied},
                                                                  to(status=503, answer={"error": "fetching"}))),
        (check.unconfirmed, "fetching a skipped height", change("get", {"height": 61}, to(status=503, answer={"error": "fetching"}))),
        (check.unconfirmed, "one node alone has it", add(height=lost)),
        (check.answers, "fetching while cut off", change("get", {"node": 8, "height": 92}, lambda r: [
            r, {**r, "began": h.zero + 66, "t": h.zero + 66, "status": 503, "answer": {"error": "fetching"}}])),
        (check.neighbours, "13 peers on the wire", change("traffic", {}, lambda r: [
            {**r, "sent": [[sent + int(r["t"] - h.zero) * 30_000 for sent in row] for row in r["sent"]]}], False)),
        (check.files, "other manifests", change("files", {}, in_file(manifests="0"))),
        (check.files, "other bytes in a file", change("files", {}, in_file(hash="0"))),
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
        (check.lean, "half as much again", change("usage", {"mark": "faults"}, plus("received", 32 << 20), False)),
        (check.footprint, "600 MiB", change("usage", {"node": 4}, to(rss_mib=600))),
        (check.polite, "a downlink drops 11 %", dropping("downlink 4", 0.11)),
        (check.api, "never pruned", change("get", {"why": "sweep", "height": 1}, to(status=200, answer={}))),
        (check.api, "403 becomes 201", change("api", {"expected": 403}, to(status=201))),
    ]


def about_producers(h):
    delivery = {"node": 8, "event": "delivered", "height": 10}
    fetched = next(ask for ask in h.of["by-hash"] if ask["status"] == 200 and ask["height"] not in h.blocks
                   and ask["hash"] != h.delivered[h.disk(ask["node"], ask["t"])][ask["height"]]["hash"]
                   and any(event["hash"] == ask["hash"] and event["t"] < ask["began"] for event in h.of["event"] if "hash" in event))
    ask = {key: fetched[key] for key in ("node", "hash", "began")}
    rival = h.delivered[h.disk(ask["node"], ask["began"])][fetched["height"]]
    return [
        (check.isolated, "an honest block after 6 s", change("event", delivery, plus("t", 6))),
        (check.isolated, "one node 1.5 s slower", change("event", {"node": 8}, plus("t", 1.5), False)),
        (check.isolated, "a block that was not owed is lost", change("event", {**delivery, "node": 11}, drop)),
        (check.isolated, "an honest turn is refused", change("put", {"height": 10}, to(status=409, answer={}), False)),
        (check.isolated, "nobody attacked", change("put", {"why": "hostile"}, drop, False)),
        (check.by_hash, "a block after 3.1 s", change("by-hash", ask, to(took=3.1))),
        (check.by_hash, "a block in reach is denied", change("by-hash", ask, to(status=404, answer={"error": "not_found"}))),
        (check.by_hash, "an error after 6.1 s", change("by-hash", {"status": 404, "node": 8}, to(took=6.1), False)),
        (check.by_hash, "no answer", change("by-hash", {"status": 404, "node": 8}, to(status=0, answer={}), False)),
        (check.right_bytes, "the rival in its place", change("by-hash", ask, to(answer=rival))),
        (check.once, "a second block unasked", change("by-hash", {"node": ask["node"]}, drop, False)),
        (check.once, "a block again once asked for",
         change("event", {"node": ask["node"], "hash": ask["hash"]}, lambda record: [record, record])),
        (check.disputes, "nobody is told", change("event", {"event": "disputed"}, drop, False)),
        (check.disputes, "an honest height", change("event", {"event": "disputed"}, to(height=10))),
        (check.disputes, "no evidence", change("files", {}, to(evidence=[]), False)),
        (check.under_attack, "1,100 MiB", change("usage", {"node": 8}, to(rss_mib=1100))),
    ]


def about_lines(h):
    refused = next(put for put in h.of["put"] if put["why"] == "offer" and put["height"] not in h.first_put)
    offered = max(height for height, put in h.first_put.items() if put["why"] == "offer")
    slow = min(height for height, put in h.first_put.items() if put.get("outside"))
    every_other = lambda record: [record] * (record["seq"] % 2)
    return [
        (check.watermark, "410 for a block that is slow to come", change("get", {"height": offered}, to(status=410)), "had to keep"),
        (check.stable, "half the throughput", change("event", {"event": "delivered"}, every_other, False),
         "blocks a second"),
        (check.stable, "no Retry-After", change("put", {"height": refused["height"]}, to(retry_after=None))),
        (check.stable, "never refused", change("put", {"why": "offer", "status": 503}, drop, False)),
        (check.stable, "refused, yet delivered", change("event", {"event": "delivered"}, to(height=refused["height"])), "was refused"),
        (check.stable, "an accepted block is lost", change("event", {"node": 8, "height": offered}, drop)),
        (check.stable, "the slow node misses one", change("event", {"node": 7, "height": slow}, drop)),
        (check.recovers, "the last block is late at one node", change("event", {"node": 8, "height": max(h.first_put)}, plus("t", 1.5))),
        (check.polite, "an uplink drops 11 %", dropping("uplink 0", 0.11)),
        (check.polite, "a shared path drops 11 %", dropping("path 1", 0.11)),
    ]


def about_upgrade(h):
    return [
        (check.recovers, "the last block misses one node", change("event", {"node": 8, "height": max(h.first_put)}, drop)),
        (check.upgraded, "a node is left out", change("start", {"node": 5}, drop)),
        (check.cursors, "the new binary refuses a cursor", change("stream", {"node": 5}, to(status=410))),
    ]


def about_erasers(h):
    return [
        (check.retained, "a kept block is gone", change("get", {"why": "besieged", "height": 150}, to(status=404)), "kept before"),
        (check.retained, "an empty turn is no gap", change("event", {"event": "gap", "node": 5}, drop), "says nothing"),
        (check.watermark, "the liars move the watermark", change("get", {"why": "besieged", "height": 250}, to(status=410))),
    ]


def about_story(h):
    """The lies for each of the further checks that the programme has, and one for each of its stated outcomes."""
    newest = lambda kind, field: max(record[field] for record in h.of[kind])
    during = lambda fact: [put for _, healed, puts in further.partitions(h, fact) for put in puts if put["began"] < healed - 2]
    last_of = lambda node: max(h.delivered[h.disk(node, h.end)])
    lies = {
        further.quorums: lambda: [
            *[("a minority confirms", change("put", {"began": put["began"]}, to(status=201, answer={}, t=put["began"] + 3)), "no quorum")
              for put in during("minority")[:1]],
            *[("a minority gives up at once", change("put", {"began": put["began"]}, to(
                status=503, answer={"error": "unconfirmed"}, t=put["began"] + 3)), "no quorum") for put in during("minority")[:1]],
            *[("a quorum does not confirm", change("put", {"began": put["began"]}, to(status=503)), "with a quorum") for put in during("quorum")[:1]]],
        further.both_sides: lambda: [
            ("a block stays with its producer", change("event", {"node": 2 + puts[0]["node"], "height": puts[0]["height"]}, drop), "own side")
            for puts in [during("minority") or during("quorum")]] + [
            ("a block crosses after 61 s", change("event", {"node": 3 - puts[-1]["node"], "height": puts[-1]["height"]}, plus("t", 61)), "60 s")
            for puts in [during("minority") or during("quorum")]],
        further.hangups: lambda: [
            ("a broken upload is signed", change("hangup", {"is_whole": False}, to(then=409)), "broken"),
            ("no put outlives its caller", change("hangup", {"then": 200}, to(then=201), False), "no abandoned")],
        further.all_or_none: lambda: [("one node never hears of a block", change("event", {"node": 2, "height": last_of(2)}, drop))],
        further.any_path: lambda: [("a block is 15 s behind a bridge", change("event", {"node": 15, "height": 10}, plus("t", 15)))],
        strict.no_needless_gap: lambda: [("a gap for a node that was there", change("event", {"node": 1, "height": last_of(1)}, lambda r: [
            {**r, "event": "gap", "from": r["height"], "to": r["height"]}]))],
        check.on_time: lambda: [("a block of a backlog takes 6 s", change("event", {"node": 8, "height": put["height"]}, plus("t", 6)))
                                for put in [put for put in h.first_put.values() if put["timed"] and check.is_held_up(put)
                                            and all(h.is_up(node, put["began"] - 4, put["began"] + 1.5) for node in h.honest)][-1:]],
        check.backlog: lambda: [("one node gets a backlog 1.5 s later", change("event", {"node": 8}, plus("t", 1.5), False))],
        strict.caught_up: lambda: [("ready with a newest block missing", change("ready", {"node": resume["node"], "status": 200}, to(seq=0), False))
                                   for resume in h.of["resume"][-1:] if "seed" in h.of],
        strict.never_denied: lambda: [("a 404 just after the 201", change("put", {"began": put["began"]}, lambda r: [r, {
            "is": "get", "node": 1, "height": r["height"], "status": 404, "began": r["t"] + 0.001, "t": r["t"] + 0.002}]))
            for put in list(h.confirmed.values())[-1:]],
        strict.up_to_date: lambda: [("ready with a newest block missing", change("ready", {"node": start["node"], "status": 200}, to(seq=0), False))
                                    for start in h.of["start"][-1:] if "seed" in h.of],
        check.watermark: lambda: [lie for first, last in [run for run, is_sure in h.skipped_across_restarts().items() if is_sure][:1] for lie in (
            ("no gap across a restart", change("event", {"event": "gap", "from": first}, drop, False), "across its restart"),
            ("a gap with no restart", change("event", {"event": "gap", "from": first}, lambda r: [
                r, {**r, "from": first + 60, "to": last + 60}]), "skipped")) if h.programme == "storm"],
        further.never_denied_by_hash: lambda: [
            ("a confirmed block is denied", change("by-hash", {"status": 200}, to(status=404)), "denied"),
            ("an answer after 6.1 s", change("by-hash", {"status": 200}, to(took=6.1)), "took")],
        further.all_timed_on_time: lambda: [
            ("one delivery is late", change("event", {"node": 2, "height": last_of(2)}, plus("t", 1.5)), "took"),
            ("nothing is timed", change("put", {}, to(timed=False), False), "no block")],
        further.one_winner: lambda: [
            ("a loser is confirmed too", change("put", {"status": 201}, lambda r: [r, {**r, "hash": "0"}]), "twice"),
            ("nobody ever wins", change("put", {}, to(status=409), False), "no contested")],
        further.winners_everywhere: lambda: [
            ("a winner cannot be had", change("by-hash", {"why": "winner"}, to(status=503)), "503"),
            ("a winner takes 3.1 s", change("by-hash", {"why": "winner"}, to(took=3.1)), "3.1"),
            ("a winner is not asked for", change("by-hash", {"why": "winner"}, drop), "None")],
        further.stays_readable: lambda: [
            ("a delivered block is `fetching`", change("get", {"why": "delivered", "status": 200}, to(status=503, answer={"error": "fetching"})))],
        further.refused_is_unsent: lambda: [
            ("a refused block is delivered", change("put", {"hash": put["hash"]}, to(status=503, answer={"error": "not_ready"}), False))
            for put in list(h.confirmed.values())[-1:]],
        further.told: lambda: [("the story broke off", change("told", {}, drop))],
        strict.cases: lambda: [(name[:34], change("case", {"name": name}, to(got="a lie")), "a lie")
                               for name in list(dict.fromkeys(case["name"] for case in h.of["case"]))[-25:]],
        further.links_follow: lambda: [
            ("a link follows after 2.1 s", change("moved", {}, to(took={"1": 2.1}))),
            ("a link never follows", change("moved", {}, to(took={"1": None}))),
            ("a mover without links", change("moved", {}, to(took={})))],
        further.ceilings: lambda: [
            (f"{name} is 10 % over", change("carried", {}, lambda r, name=name, mbit=mbit: [
                {**r, "bytes": {**r["bytes"], name: (r["t"] - h.zero) * 1.1 * mbit / 8e-6}}], False), name)
            for name, mbit in h.of["ceilings"][0]["mbit"].items()],
        further.positions: lambda: [
            ("the position goes back", change("position", {"node": 7}, plus("position", -2)), "went back"),
            ("a clock is not read", change("position", {"node": 5}, to(position=0), False), "its clock"),
            ("the position runs ahead", change("position", {"node": 5}, plus("position", 2)), "its clock")],
        further.horizon: lambda: [
            ("a block comes a slot too early", change("event", {"event": "delivered", "node": 5}, lambda r: [
                {**r, "height": further.clock_position(h, 5, r["t"]) + 28}])),
            ("nobody ran ahead", change("put", {"why": "hostile"}, drop, False))],
        further.kept: lambda: [("one block too many", change("kept", {}, to(files=newest("kept", "most") + 1)))],
        further.replies: lambda: [
            ("two replies", change("replies", {}, to(sizes=[(130, [33, 33])])), "got replies"),
            ("a larger reply", change("replies", {}, to(sizes=[(56, [57])])), "got replies"),
            ("no datagram was well made", change("replies", {}, to(sizes=[(56, [])]), False)),
            ("16 Mbit/s of replies", change("flood", {}, lambda r: [{**r, "replied": 2e6 * r["seconds"]}]))],
        further.secrets: lambda: [
            ("a block in the clear", change("searched", {"place": "the wire"}, to(found=["a block's bytes"]))),
            ("a search that finds nothing", change("searched", {"control": True}, to(found=[])))],
        further.attackers_met: lambda: [("nobody met an attacker", change("peers", {}, to(neighbours=[], cut_off={}), False))],
        further.cancelled: lambda: [("the block goes on", change("cancelled", {}, to(pieces=51)))],
        further.gaps_once: lambda: [("a gap twice", change("event", {"event": "delivered", "node": 1}, lambda r: [
            r, *[{**r, "event": "gap", "from": r["height"] + 1, "to": r["height"] + 1}] * 2]))],
        further.fetches: lambda: [
            ("a block in reach is not found", change("fetched", {}, to(got="NotFound", took=5))),
            ("other bytes", change("fetched", {}, to(got="0"))),
            ("given up at once", change("fetched", {"got": "NotFound"}, to(took=1)))],
        further.messages: lambda: [
            ("a message twice", change("messages", {}, lambda r: [{**r, "got": r["got"] + r["got"][:1]}]), "twice"),
            ("one in a hundred is lost", change("messages", {"quota": 1000}, lambda r: [{**r, "got": r["got"][50:]}]), "lost"),
            ("the quota is not kept", change("messages", {"quota": 1000}, to(quota=100)), "quota")],
    }
    return [(judged, *lie) for judged in check.CHECKS[h.programme] if judged in lies for lie in lies[judged]()]


LIES = {"faults": about_faults, "producers": about_producers, "erasers": about_erasers, "lines": about_lines, "upgrade": about_upgrade}


def main():
    records = load(Path(sys.argv[1]))
    history, missed = History(records), 0
    for judged, name, lie, *words in LIES.get(history.programme, about_story)(history):
        new = set(check.judge(judged, History(lie(records)))[0]) - set(check.judge(judged, history)[0])
        new = {breach for breach in new if all(word in breach for word in words)}
        missed += not new
        print(f"{judged.__name__:14} {name:34} {'caught: ' + min(new)[:90] if new else 'NOT CAUGHT'}")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
