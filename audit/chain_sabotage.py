#!/usr/bin/env python3
"""Plants one lie at a time in a record of `chains.py`. It exits with 1 if the check for that lie objects no more than before.

    python3 audit/chain_sabotage.py OUT/hosted-1
"""

import sys
from pathlib import Path

import chain_check as check
from office_check import Line, Record
from office_sabotage import Lies, main


def lies(lines: list[Line]) -> Lies:
    record = Record(lines)

    def alter(kind: str, where: Line, **fields: object) -> list[Line]:
        return [line | fields if line["is"] == kind and all(line.get(key) == where[key] for key in where) else line for line in lines]

    case = {"producer": "nobody", "height": 1, "hashes": ["a", "b"], "verdict": 0, "verdict_if_altered": 1}
    planted: Lies = [
        (check.votes_are_true, "another sender", alter("message", {"sender": 3}, sender=4)),
        (check.votes_are_true, "a refused message is sent", alter("send", {"node": 3}, status=503)),
        (check.votes_once, "a replay", [*lines, record.lines["message"][0]]),
        (check.votes_arrive, "a reader gets nothing", alter("message", {"node": 5}, hash="lost")),
        (check.votes_refused, "a follower may send", alter("send", {"error": "not_member"}, status=202, error=None)),
        (check.signs_once, "a second signature", alter("sign", {"answer": "conflict"}, answer="signature")),
        (check.only_signed, "the node signs by itself", alter("sign", {"answer": "signature"}, answer=None)),
        (check.signer_refuses, "other bytes are taken", alter("put", {"why": "second"}, status=202, answer={})),
        (check.evidence_is_true, "a case against nobody", alter("evidence", {"node": 5}, cases=[case])),
        (check.evidence_is_kept, "no cases", alter("evidence", {}, cases=[])),
        (check.fair, "a peer is cut off", alter("cut-off", {"node": 5}, peers=["someone"])),
        (check.roster_stays, "the file's roster comes back", alter("roster", {"node": 5}, edition=0)),
        (check.roster_answers, "a bad roster is taken", alter("put-roster", {"why": "bad"}, status=200)),
        (check.roster_answers, "a dry run says nothing", alter("put-roster", {"why": "dry"}, answer={})),
        (check.signed_is_kept, "a block is signed anew", alter("put", {"status": 200}, status=201)),
        (check.notes, "no note", alter("event", {"node": 5}, note="")),
        (check.ranges, "other bytes", alter("range", {"status": 206}, hash="other")),
        (check.archives, "a damaged block is taken", alter("supply", {"is_damaged": True}, status=204)),
        (check.archives, "an archived block is denied", alter("by-hash", {"why": "archive"}, status=404)),
        (check.sets_aside, "the block is gone", alter("by-hash", {"why": "aside"}, status=404)),
    ]
    return [lie for lie in planted if lie[0] in check.CHECKS[record.lines["setup"][0]["name"]]]


if __name__ == "__main__":
    sys.exit(0 if main(Path(sys.argv[1]), lies) else 1)
