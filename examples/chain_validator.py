"""One validator of the chain in chain.py. It talks to nothing but its own node, over HTTP.

    chain_validator.py HOST:PORT DIRECTORY

The consensus is a toy. Proposers take the roster's turns, and a block is decided once over two thirds of the stake have
voted for it or for its child. There is no change of leader, so the chain waits for a proposer that is down. A validator
that is behind judges the newest votes by the last stakes that it knows, and then follows the parents' hashes back.
A proposer that has lost its disk may have signed the awaited height already, so a block's bytes follow from its head.
Only if `proposed/` is lost too, just after a proposal with changes, can its key sign two blocks at one height.

DIRECTORY has the node's files, and these:

    genesis.toml   the first roster
    decided        a line of JSON for each block
    archive/       the blocks, with their proofs
    proposed/      the head of this validator's last proposal
    served         the heights that the archive has been asked for and had
    submitted      any changes that this validator should put in its next block, in JSON
"""

import hashlib
import json
import os
import queue
import sys
import threading
import time
import tomllib
import traceback
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from client import Archive, Node, Refused, save

BLOCK_BYTES = 64 << 10
BLOCK_SECONDS = 0.2
# A validator that has just started has missed the votes so far.
VOTE_AGAIN_SECONDS = 1.0
NO_PARENT = "0" * 64

Entry = dict[str, Any]
# By key: the fields to set in a member's entry, or None to remove the entry.
Changes = dict[str, Entry | None]


def read_log(directory: Path) -> list[dict[str, Any]]:
    """A validator's decisions, without a last line that is still being written."""
    file = directory / "decided"
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


def to_toml(roster: dict[str, Any]) -> str:
    def value(item: Any) -> str:
        if isinstance(item, list):
            return f"[{', '.join(map(value, item))}]"
        return f"{{ {', '.join(lines(item))} }}" if isinstance(item, dict) else json.dumps(item, ensure_ascii=False)

    def lines(table: dict[str, Any]) -> list[str]:
        return [f"{name} = {value(item)}" for name, item in table.items() if name != "member"]

    entries = [line for entry in roster["member"] for line in ["", "[[member]]", *lines(entry)]]
    return "\n".join([*lines(roster), *entries, ""])


def in_background(work: Callable[..., None], *args: Any) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def fail(error: threading.ExceptHookArgs) -> None:
    """Ends the whole validator when one of its threads fails."""
    traceback.print_exception(error.exc_value)
    os._exit(1)


class State:
    """What the decided blocks add up to."""

    def __init__(self, genesis: str) -> None:
        self.settings = tomllib.loads(genesis)
        self.members: dict[str, Entry] = {entry["key"]: entry for entry in self.settings["member"]}
        self.height, self.hash = 0, NO_PARENT

    def apply(self, decision: dict[str, Any]) -> None:
        if (decision["height"], decision["parent"]) != (self.height + 1, self.hash):
            raise ValueError(f"block {decision['height']} does not follow block {self.height}")
        self.height, self.hash = decision["height"], decision["hash"]
        for key, fields in decision["changes"].items():
            if fields is None:
                del self.members[key]
            else:
                self.members.setdefault(key, {}).update(fields)

    def roster(self) -> str:
        return to_toml({**self.settings, "member": list(self.members.values())})

    def next_proposer(self) -> str:
        """The same turns as the roster's."""
        producers = (entry for entry in self.members.values() if entry.get("producer"))
        in_office = [entry["key"] for entry in producers if entry.get("first_height", 1) <= self.height + 1]
        return in_office[self.height % len(in_office)]

    def is_quorum(self, voters: set[str]) -> bool:
        stake = sum(entry["stake"] for key, entry in self.members.items() if key in voters)
        return 3 * stake > 2 * sum(entry["stake"] for entry in self.members.values())


class Validator:
    def __init__(self, address: str, directory: Path) -> None:
        self.node, self.directory = Node(address), directory
        self.key: str = self.node.status()["key"]
        self.archive = Archive(directory / "archive")
        self.state = State((directory / "genesis.toml").read_text())
        decisions = read_log(directory)
        for decision in decisions:
            self.state.apply(decision)
        self.inbox: queue.Queue[tuple[str, dict[str, Any]]] = queue.Queue()
        # The deliveries by height, and the voters by height and hash.
        self.proposals: dict[int, dict[str, Any]] = {}
        self.voters: defaultdict[tuple[int, str], set[str]] = defaultdict(set)
        # The highest height that each validator has voted for, as far as this process has heard.
        self.heights: dict[str, int] = {self.key: 0}
        self.vote: dict[str, Any] = {"height": 0, "hash": NO_PARENT, "parent": NO_PARENT}
        self.vote_at = 0.0
        # A validator that is behind learns of decisions only from a quorum's votes.
        if decisions:
            self.vote_for(decisions[-1])

    def run(self) -> None:
        in_background(self.node.serve_archive, self.load)
        in_background(self.read_deliveries)
        in_background(self.read_votes)
        self.enter_height(has_new_roster=True)
        while True:
            try:
                kind, event = self.inbox.get(timeout=VOTE_AGAIN_SECONDS / 4)
                if kind == "vote":
                    self.count(event["from"], event)
                elif kind == "outdated":
                    self.propose_again(event["height"])
                else:
                    self.proposals.setdefault(event["height"], event)
            except queue.Empty:
                pass
            self.decide()
            self.judge_proposal()
            if time.monotonic() >= self.vote_at:
                self.node.send("votes", json.dumps(self.vote).encode())
                self.vote_at = time.monotonic() + VOTE_AGAIN_SECONDS

    def read_deliveries(self) -> None:
        for name, data in self.node.deliveries():
            if name == "delivered":
                self.inbox.put(("proposal", data))

    def read_votes(self) -> None:
        """The node has checked who sent each message, so votes need no signature of their own."""
        for sender, data in self.node.messages("votes"):
            self.inbox.put(("vote", {**json.loads(data), "from": sender}))

    def load(self, height: int, hash: str) -> bytes | None:
        archived = self.archive.load(height, hash)
        if archived:
            with (self.directory / "served").open("a") as served:
                served.write(f"{height}\n")
        return archived

    def enter_height(self, has_new_roster: bool) -> None:
        # A newcomer's node has a later roster than the blocks that it is replaying.
        if has_new_roster and self.key in self.state.members:
            self.node.set_roster(self.state.roster())
        self.node.set_position(self.state.height + 1)
        if self.state.next_proposer() == self.key:
            in_background(self.propose, self.state.height + 1, self.state.hash)

    def propose(self, height: int, parent: str) -> None:
        """The votes say who has the block, so the proposer does not wait for the node's own confirmation."""
        time.sleep(BLOCK_SECONDS)
        head, submitted = self.head_after(parent), self.directory / "submitted"
        block = head + b"\n" + hashlib.shake_256(head).digest(BLOCK_BYTES)
        try:
            self.node.publish(height, block, bytes.fromhex(parent), confirm=False)
        except Refused as refusal:
            if refusal.error == "outdated":
                self.inbox.put(("outdated", {"height": height}))
            # With these two, the chain has a block of this height already.
            elif refusal.error not in ("conflict", "too_old"):
                raise
        else:
            if submitted.exists() and json.loads(submitted.read_text()) == json.loads(head)["changes"]:
                submitted.unlink()

    def head_after(self, parent: str) -> bytes:
        """The head of this validator's block on `parent`. It is saved before the first put, so every put has the same."""
        file, submitted = self.directory / "proposed" / "head", self.directory / "submitted"
        if file.exists() and json.loads(head := file.read_bytes())["parent"] == parent:
            return head
        changes = json.loads(submitted.read_text()) if submitted.exists() else {}
        head = json.dumps({"parent": parent, "proposer": self.key, "changes": changes}).encode()
        file.parent.mkdir(exist_ok=True)
        save(file, head)
        return head

    def propose_again(self, height: int) -> None:
        """Follows the refusal `outdated`: the node has lost its disk, and must be told what its key may have signed."""
        if height <= self.state.height:
            return
        # This validator's log may be old too. But no later height has begun while a quorum waits for this one.
        if self.state.is_quorum({voter for voter, voted in self.heights.items() if voted == height - 1}):
            self.node.set_highest_signed(height - 1)
        in_background(self.propose, height, self.state.hash)

    def judge_proposal(self) -> None:
        height = self.state.height + 1
        proposal = self.proposals.pop(height, None)
        if proposal and (proposal["producer"], proposal["note"]) == (self.state.next_proposer(), self.state.hash):
            block = self.store(height, proposal["hash"])
            if (block["proposer"], block["parent"]) == (proposal["producer"], self.state.hash):
                self.vote_for(block)

    def store(self, height: int, hash: str) -> dict[str, Any]:
        """Archives a block, from wherever in the mesh it is, and returns its head."""
        head, _, _ = self.archive.keep(self.node, height, hash).partition(b"\n")
        return {**json.loads(head), "height": height, "hash": hash}

    def vote_for(self, block: dict[str, Any]) -> None:
        if block["height"] > self.vote["height"]:
            self.vote, self.vote_at = {name: block[name] for name in ("height", "hash", "parent")}, 0.0
            self.inbox.put(("vote", {**self.vote, "from": self.key}))

    def count(self, voter: str, vote: dict[str, Any]) -> None:
        self.heights[voter] = max(vote["height"], self.heights.get(voter, 0))
        self.voters[vote["height"], vote["hash"]].add(voter)
        self.voters[vote["height"] - 1, vote["parent"]].add(voter)

    def decide(self) -> None:
        for name in [name for name in self.voters if name[0] <= self.state.height]:
            del self.voters[name]
        decided = [name for name, voters in self.voters.items() if self.state.is_quorum(voters)]
        if not decided:
            return
        blocks = self.sync(*max(decided))
        for block in blocks:
            self.state.apply(block)
            self.proposals.pop(block["height"], None)
            with (self.directory / "decided").open("a") as log:
                log.write(json.dumps(block) + "\n")
        self.vote_for(blocks[-1])
        self.enter_height(has_new_roster=any(block["changes"] for block in blocks))

    def sync(self, height: int, hash: str) -> list[dict[str, Any]]:
        """A decided block and those of its ancestors that this validator lacks, oldest first."""
        blocks = []
        while height > self.state.height:
            try:
                blocks.append(self.store(height, hash))
                height, hash = height - 1, blocks[-1]["parent"]
            except Refused as refusal:
                # Its voters have the block, so one of their archives will answer.
                if refusal.error != "not_found":
                    raise
        return blocks[::-1]


if __name__ == "__main__":
    threading.excepthook = fail
    Validator(sys.argv[1], Path(sys.argv[2])).run()
