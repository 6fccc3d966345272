#!/usr/bin/env python3
"""Judges the records that `chains.py` left: by the checks of office_check.py, and by one for each thing that a chain's host uses.

    python3 audit/chain_check.py OUT/hosted-1 ...

A check that had nothing to judge counts as broken.
"""

import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

import office_check
from office_check import Findings, Line, Record
from office_plans import FOLLOWER, HIDDEN, NODES, PINS

# A block is set aside at the age of 3 minutes. By this age its producer must have gone on.
ASIDE_S = 210
LARGEST_MESSAGE = 65_536


def lost_disk(record: Record, node: int, start: float, end: float) -> bool:
    return any(line["node"] == node and line["disk"] in ("empty", "old") and start < line["t"] < end for line in record.lines["start"])


def one_process(record: Record, node: int, start: float, end: float) -> bool:
    return any(life.began < start and end < life.ended for life in record.lives[node])


def outages(record: Record, pair: set[int]) -> list[tuple[float, float]]:
    """When these nodes or their sentries were down, paused or on different sides."""
    nodes = pair | {pin for node in pair for pin in PINS.get(node, ())}
    spans = [(record.lines["end"][0]["t"], math.inf)]
    for links, later in pairwise([*record.lines["links"], {"t": math.inf}]):
        spans += [(links["t"], later["t"])] * (0 < len(nodes & set(links["cut"])) < len(nodes))
    for node in nodes:
        lives = record.lives[node]
        spans += [(-math.inf, lives[0].began), *[(life.ended, later.began) for life, later in pairwise(lives)]]
        wakes = [line["t"] for line in record.lines["resume"] + record.lines["start"] if line["node"] == node]
        pauses = [line["t"] for line in record.lines["pause"] if line["node"] == node]
        spans += [(pause, min((wake for wake in wakes if wake > pause), default=math.inf)) for pause in pauses]
    return spans


def owed_messages(record: Record) -> Iterator[tuple[Line, int, bool, float]]:
    """Each message that had to reach a reader, the addressee, whether the way was clear all along, and how long it took.

    It had to if the way was clear from 4 s before it to 4 s after, or for the last 6 of its 10 s, and neither end restarted.
    """
    arrivals = {(line["node"], line["hash"]): line["t"] for line in record.lines["message"]}
    members = set(NODES) - {FOLLOWER} - {node for plan in record.lines["plan"] for node in plan["deleted"]}
    spans = {(a, b): outages(record, {a, b}) for a in members for b in members}
    readers: dict[tuple[int, str], list[Line]] = defaultdict(list)
    for line in record.lines["reading"]:
        readers[line["node"], line["path"]] += [line] * (line["status"] == 200)
    for send in record.lines["send"]:
        if send["status"] != 202 or send["node"] not in members:
            continue
        began = send["began"]
        for node in members - {send["node"]} if send["to"] is None else members & {send["to"]}:
            for start, end in (began - 4, send["t"] + 4), (began + 4, send["t"] + 10):
                is_clear = not any(down < end and start < up for down, up in spans[send["node"], node])
                is_read = any(line["t"] < began and one_process(record, node, line["began"], end) for line in readers[node, f"/v1/messages/{send['topic']}"])
                if is_clear and is_read and one_process(record, send["node"], began, end):
                    yield send, node, start < began, arrivals.get((node, send["hash"]), math.inf) - began
                    break


def votes_are_true(record: Record) -> Findings:
    """A message has the bytes, sender, topic and addressee of a call that was not refused."""
    sends = {send["hash"]: send for send in record.lines["send"]}
    for line in record.lines["message"]:
        send = sends.get(line["hash"])
        # The run may have ended before the sender's client had its answer.
        if send or line["t"] < record.lines["end"][0]["t"] - 10:
            is_true = send and send["status"] in (0, 202) and (send["node"], send["topic"]) == (line["sender"], line["topic"]) \
                and (line["node"] not in (send["node"], FOLLOWER) if send["to"] is None else line["node"] == send["to"])
            yield None if is_true else f"{record.where(line)}: nobody sent it {line['hash']} so"


def votes_once(record: Record) -> Findings:
    """No node hands a message over twice, through replays and restarts."""
    for (node, name), times in Counter((line["node"], line["hash"]) for line in record.lines["message"]).items():
        yield None if times == 1 else f"node {node} got {name} {times} times"


def votes_arrive(record: Record) -> Findings:
    for send, node, is_clear, took in owed_messages(record):
        yield None if took < math.inf else f"{record.where(send)}: {send['size']} bytes never reached {node}, {'on a clear way' if is_clear else 'after an outage'}"


def votes_refused(record: Record) -> Findings:
    """Exactly the calls beyond a limit are refused. `over_ration` needs 256 KiB of messages within the 3 s around the call."""
    deleted = {node for plan in record.lines["plan"] for node in plan["deleted"]}
    for send in record.lines["send"]:
        due = {"too_large": send["size"] > LARGEST_MESSAGE, "not_member": send["node"] == FOLLOWER, "unknown_member": send["to"] == FOLLOWER}
        if send["error"] == "over_ration":
            near = [other for other in record.lines["send"] if other["node"] == send["node"] and other["began"] < send["t"] and send["began"] - 3 < other["t"]]
            is_right = sum(max(other["size"], 1024) for other in near) > 256 << 10
        else:
            is_right = due.get(send["error"], not any(due.values()) and send["status"] == 202) or send["error"] == "unknown_member" and send["to"] in deleted
        if send["status"]:
            yield None if is_right else f"{record.where(send)}: {send['size']} bytes for {send['to']} get {send['status']} {send['error']}"


def signs_once(record: Record) -> Findings:
    """A signer signs one block for a height, whatever it is asked and whenever it is killed, and the header names the height's key."""
    signed: dict[tuple[int, int], str] = {}
    for line in record.lines["sign"]:
        if line["answer"] == "signature":
            key = [key["key"] for key in record.lines["signer-key"] if key["node"] == line["node"] and key["first_height"] <= line["height"]][-1]
            is_right = signed.setdefault((line["node"], line["height"]), line["hash"]) == line["hash"] and key in line["tail"]
            yield None if is_right else f"{record.where(line)}: a second block or another key at {line['height']}"


def only_signed(record: Record) -> Findings:
    """A producer that has a signer gets no block accepted or delivered which that has not signed."""
    signed = {(line["height"], line["hash"]) for line in record.lines["sign"] if line["answer"] == "signature"}
    remote = {record.lines["setup"][0]["keys"][line["node"]]: line["node"] for line in record.lines["signer-key"]}
    accepted = [put for put in record.lines["put"] if put["node"] in remote.values() and put["status"] in (200, 201, 202)]
    # Two producers may be put the same single byte.
    for line in accepted + [event for event in record.lines["event"] if event.get("producer") in remote]:
        yield None if (line["height"], line["hash"]) in signed or line["size"] == 1 else f"{record.where(line)}: no signer signed {line['height']}"


def signer_refuses(record: Record) -> Findings:
    """A producer that has lost its disk gets 409 `conflict` for other bytes, though no node in its reach knows the height."""
    for put in [put for put in record.lines["put"] if put.get("why") == "second"][-1:]:
        yield None if put["answer"].get("error") == "conflict" else f"{record.where(put)}: other bytes get {put['status']} {put['answer']}"


def evidence_is_true(record: Record) -> Findings:
    """Each case is of two blocks that a producer without a signer was put. It verifies, and no longer once it is altered."""
    keys, remote = record.lines["setup"][0]["keys"], {line["node"] for line in record.lines["signer-key"]}
    blocks = {(keys[put["node"]], put["height"], put["hash"]) for put in record.lines["put"] if put["node"] not in remote}
    for line in record.lines["evidence"]:
        yield None if line["status"] in (0, 200) else f"{record.where(line)}: {line['status']}"
        for case in line["cases"]:
            is_true = len({name for name in case["hashes"] if (case["producer"], case["height"], name) in blocks}) == 2
            yield None if is_true and case["verdict"] == 0 and case["verdict_if_altered"] == 1 else f"{record.where(line)}: a false case at {case['height']}"


def evidence_is_kept(record: Record) -> Findings:
    """Some node has the case against a producer that signed twice."""
    heights = {case["height"] for line in record.lines["evidence"] for case in line["cases"]}
    for put in record.lines["put"]:
        if put.get("why") == "second" and put["status"] == 202:
            yield None if put["height"] in heights else f"nobody has evidence of {put['height']}"


def fair(record: Record) -> Findings:
    """Nobody is cut off: not for a damaged archive, an old roster or an altered packet."""
    for line in record.lines["cut-off"]:
        yield f"{record.where(line)}: {line['peers']}" if line["peers"] else None


def roster_stays(record: Record) -> Findings:
    """A node has the roster that it last took, across kills, dry runs and refusals. One that got no answer may have been taken."""
    for node in NODES:
        puts = [put for put in record.lines["put-roster"] if put["node"] == node and put["why"] == "real"]
        looks = [look for look in record.lines["roster"] if look["node"] == node]
        for look in looks:
            taken = [put for put in puts if put["status"] == 200 and put["t"] < look["began"]]
            last = taken[-1] if taken else {"began": record.zero, "edition": 0}
            since = [put for put in puts if put["status"] in (0, 200) and last["began"] < put["began"] < look["t"]]
            if not lost_disk(record, node, last["began"], look["t"]):
                is_right = look["edition"] in [put["edition"] for put in [last, *since]]
                yield None if is_right else f"{record.where(look)}: roster {look['edition']}, not {last['edition']}"


def roster_answers(record: Record) -> Findings:
    """A bad roster gets 422. A dry run gives the answer that the real call then gives."""
    dry: dict[int, Line] = {}
    for put in record.lines["put-roster"]:
        if put["why"] == "dry":
            dry[put["node"]] = put
        if put["status"] not in (0, 503):
            trial = dry[put["node"]]
            is_comparable = put["why"] == "real" and trial["status"] == 200 and one_process(record, put["node"], trial["began"], put["t"])
            is_right = put["status"] == (422 if put["why"] == "bad" else 200) and (not is_comparable or put["answer"] == trial["answer"] | {"dry_run": False})
            yield None if is_right else f"{record.where(put)}: a {put['why']} roster gets {put['status']} {str(put['answer'])[:300]}"


def signed_is_kept(record: Record) -> Findings:
    """`?confirm=false` waits for no copies. After its 202 that disk never signs the block anew, and takes no other at its height."""
    first: dict[tuple[int, int], Line] = {}
    for put in record.lines["put"]:
        earlier = first.get((put["node"], put["height"]))
        if earlier and earlier["t"] < put["began"] and not lost_disk(record, put["node"], earlier["began"], put["t"]):
            is_wrong = put["status"] in ((201,) if put["hash"] == earlier["hash"] else (200, 201, 202))
            yield f"{record.where(put)}: {put['status']} for {put['height']} after a 202" if is_wrong else None
        if put["status"] == 202:
            first.setdefault((put["node"], put["height"]), put)
            is_right = put.get("is_hasty") and put["answer"] == {"height": put["height"], "hash": put["hash"], "size": put["size"], "confirmed": False}
            yield None if is_right else f"{record.where(put)}: 202 {put['answer']}"
        elif put.get("is_hasty") and (put["status"] == 201 or put["answer"].get("error") == "unconfirmed"):
            yield f"{record.where(put)}: it waited for copies of {put['height']}"


def notes(record: Record) -> Findings:
    """A delivery names the producer that was put the block, and has its note."""
    keys = record.lines["setup"][0]["keys"]
    blocks = {(keys[put["node"]], put["height"], put["hash"]) for put in record.lines["put"]}
    for event in record.lines["event"]:
        if event["event"] == "delivered":
            is_right = (event["producer"], event["height"], event["hash"]) in blocks and event["note"] == event["hash"][:24]
            yield None if is_right else f"{record.where(event)}: {event['height']} has another producer or note"


def ranges(record: Record) -> Findings:
    """A range is that slice of the block, and one beyond its end gets 416."""
    for line in record.lines["range"]:
        said = f"bytes {line['start']}-{line['stop'] - 1}/{line['size']}"
        is_right = line["status"] == 416 if line["start"] == line["size"] else (line["status"], line["hash"], line["said"]) == (206, line["slice"], said)
        # The block may have been pruned since the request before.
        if line["status"] not in (404, 503):
            yield None if is_right else f"{record.where(line)}: {line['asked']} of {line['size']} gets {line['status']} {line['said']}"


def archives(record: Record) -> Findings:
    """Within 60 s every node gets the pruned blocks that it asks for. A node takes a sound archive's answer, and no damaged one's."""
    if not any(line["is_damaged"] for line in record.lines["supply"]):
        yield "the damaged archive was never asked"
    for line in record.lines["supply"]:
        yield None if line["status"] in (0, 422 if line["is_damaged"] else 204) else f"{record.where(line)}: the archive gets {line['status']}"
    for get in {(get["node"], get["height"]): get for get in record.lines["by-hash"] if get.get("why") == "archive"}.values():
        yield None if get["status"] == 200 else f"{record.where(get)}: {get['status']} for the archived {get['height']}"


def sets_aside(record: Record) -> Findings:
    """A producer gets past a block that only an absent witness could confirm, keeps its file, and serves it after a kill."""
    for stuck in [put for put in record.lines["put"] if put.get("why") == "stuck"][-1:]:
        has_gone_on = any(ASIDE_S - 10 < put["t"] - stuck["t"] < ASIDE_S for put in record.wins if put["node"] == stuck["node"])
        yield None if has_gone_on else f"no 201 in the 10 s before the block was {ASIDE_S} s old"
        yield None if any(line["files"] for line in record.lines["aside"]) else "the block has no file"
        yield None if any(get.get("why") == "aside" and get["status"] == 200 for get in record.lines["by-hash"]) else "the block is not served"


COMMON: list[Callable[[Record], Findings]] = [
    *office_check.CHECKS, votes_are_true, votes_once, votes_arrive, votes_refused, evidence_is_true, fair,
    roster_stays, roster_answers, signed_is_kept, notes, ranges, archives,
]
CHECKS = {"hosted": [*COMMON, signs_once, only_signed, signer_refuses], "throng": [*COMMON, evidence_is_kept], "aside": [*COMMON, sets_aside]}


def report(out: Path) -> bool:
    """Prints the verdicts and some times, which it does not judge. Returns whether all held."""
    record = Record(office_check.read(out))
    has_held = office_check.report(out, CHECKS[record.lines["setup"][0]["name"]])
    votes = [took for send, node, is_clear, took in owed_messages(record) if is_clear and send["size"] == 200 and HIDDEN not in (node, send["node"])]
    signatures = [line["t"] - line["began"] for line in record.lines["sign"] if line["answer"] == "signature"]
    for name, times in ("votes, with the wire's delay", sorted(votes)), ("signatures", sorted(signatures)):
        if times:
            print(f"{len(times)} {name}: p50 {1e3 * times[len(times) // 2]:.1f} ms, p99 {1e3 * times[len(times) * 99 // 100]:.1f} ms")
    print(f"{len(record.lines['signer-kill'])} kills and {len(record.lines['signer-pause'])} pauses of signers;",
          f"puts got {dict(Counter(put['answer'].get('error', put['status']) for put in record.lines['put']))}")
    return has_held


if __name__ == "__main__":
    results = [report(Path(out)) for out in sys.argv[1:]]
    sys.exit(0 if results and all(results) else 1)
