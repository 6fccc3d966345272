#!/usr/bin/env python3
"""A proof-of-stake chain of seven real nodes on this machine, whose links lose 30 % of all datagrams.

Each validator is a process of chain_validator.py, which sends its blocks and votes through its node's HTTP API. One signs
through a remote signer, one joins, one leaves, the stakes change, and one returns after the window and syncs from the
others' archives. The run fails unless all end with the same chain. It needs Linux and Python 3.11, and no root.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import tomllib
from contextlib import closing
from pathlib import Path
from typing import Any

from chain_network import Network
from chain_validator import Changes, Entry, read_log, to_toml
from client import save

NAMES = ["Ada", "Ben", "Cleo", "Dev", "Eve", "Finn", "Gus"]
STAKES = [20, 20, 20, 20, 10, 10, 20]
ADA, BEN, CLEO, DEV, EVE, FINN, GUS = range(7)
WINDOW = 8


def require(holds: bool, what: str) -> None:
    if not holds:
        raise RuntimeError(f"it is not so that {what}")


class Chain:
    def __init__(self, network: Network) -> None:
        """Lays out all seven nodes. The first four propose, and the first roster lacks Gus."""
        self.network = network
        (network.root / "addresses").write_text("".join(f"{host}:{port}\n" for host, port in network.public))
        network.command("init", "--dir", ".", "--addresses", "addresses", "--producers", "7", "--max-block-size", "1000000")
        roster = tomllib.loads((network.root / "roster.toml").read_text())
        self.entries: list[Entry] = roster["member"]
        for index, entry in enumerate(self.entries):
            entry.update(name=NAMES[index], stake=STAKES[index], producer=index not in (EVE, FINN))
            self.configure(index, f"retain_blocks = {WINDOW}")
        signer_key = network.command("keygen", "--signer", "--out", network.home(BEN) / "signer.key")
        self.entries[BEN].update(tomllib.loads(signer_key))
        self.configure(BEN, 'signer = "unix:signer"')
        self.keys = [entry["key"] for entry in self.entries]
        genesis = to_toml({**roster, "positions": "given", "member": self.entries[:GUS]})
        (network.root / "roster.toml").write_text(genesis)
        for index in range(7):
            (network.home(index) / "genesis.toml").write_text(genesis)
        self.signer = ["signer", f"--roster={network.root}/roster.toml", f"--record={network.home(BEN)}/signer.record"]
        network.command(*self.signer, "--init", "0")

    def configure(self, index: int, line: str) -> None:
        """Sets one line of a node's settings."""
        file = self.network.home(index) / "rhizome.toml"
        others = [other for other in file.read_text().splitlines() if other.split()[:1] != line.split()[:1]]
        file.write_text("\n".join([line, *others, ""]))

    def log(self, index: int = ADA) -> list[dict[str, Any]]:
        return read_log(self.network.home(index))

    def say(self, news: str) -> None:
        print(f"height {len(self.log()):3}: {news}", flush=True)

    def await_height(self, height: int) -> None:
        running = self.network.running()
        self.network.wait_until(f"all decide block {height}", lambda: all(len(self.log(index)) >= height for index in running))

    def await_block_of(self, index: int) -> None:
        """Waits until all have decided a new block of this proposer."""
        known = len(self.log())

        def has_proposed() -> bool:
            return any(block["proposer"] == self.keys[index] for block in self.log()[known:])

        self.network.wait_until(f"{NAMES[index]} proposes", has_proposed)
        self.await_height(len(self.log()))

    def change(self, changes: Changes) -> None:
        """Gives Ada a change of the validators for her next block. Each validator then puts the new roster to its node."""
        submitted = self.network.home(ADA) / "submitted"
        nodes = {node: node.roster() for node in map(self.network.node, self.network.running())}
        save(submitted, json.dumps(changes).encode())
        self.network.wait_until("Ada proposes the change", lambda: not submitted.exists())
        self.network.wait_until("every node has the new roster", lambda: all(node.roster() != old for node, old in nodes.items()))

    def await_epoch(self, witnesses: int, stake: int) -> int:
        """Waits until these witnesses are in office at every node, and returns their epoch's number."""

        def is_in_office(index: int) -> bool:
            epoch = self.network.node(index).status()["epoch"]
            if not epoch or epoch["is_changing"] or epoch["is_witness"] != epoch["is_in_office"]:
                return False
            return (epoch["witnesses"], epoch["weight"]) == (witnesses, stake)

        self.network.wait_until(f"{witnesses} witnesses take office", lambda: all(map(is_in_office, self.network.running())))
        return self.network.node(ADA).status()["epoch"]["number"]

    def begin(self) -> None:
        self.network.spawn(BEN, "signer", self.network.rhizome, *self.signer, "--key", "signer.key", "--listen", "unix:signer")
        for index in range(GUS):
            self.network.start(index)
        self.await_block_of(BEN)
        self.await_epoch(6, 100)
        self.say("six validators have decided a block that Ben's remote signer signed")

    def admit_gus(self) -> None:
        self.change({self.keys[GUS]: {**self.entries[GUS], "first_height": len(self.log()) + 20}})
        (self.network.home(GUS) / "roster.toml").write_text(self.network.node(ADA).roster())
        self.configure(GUS, 'roster = "roster.toml"')
        self.network.start(GUS)
        self.await_block_of(GUS)
        self.say(f"Gus has joined and proposes, in epoch {self.await_epoch(7, 120)}")

    def kill_finn(self) -> int:
        """Returns the first height that Finn's node cannot have seen."""
        self.network.kill(FINN)
        self.say("Finn's node and validator are killed")
        return max(len(self.log(index)) for index in self.network.running()) + 2

    def retire_eve(self) -> None:
        self.change({self.keys[EVE]: {"stake": 0}, self.keys[CLEO]: {"stake": 35}})
        epoch = self.await_epoch(6, 125)
        self.network.kill(EVE)
        self.change({self.keys[EVE]: None})
        self.say(f"Eve has left and Cleo has more stake, in epoch {epoch}")

    def bring_back_finn(self, first_missed: int) -> None:
        missed = range(first_missed, len(self.log()) + 1)
        others = self.network.running()

        def is_pruned() -> bool:
            return all(self.network.node(index).status()["oldest_height"] > missed[-1] for index in others)

        self.network.wait_until("every node prunes what Finn has missed", is_pruned)
        self.network.start(FINN)
        self.await_height(len(self.log()) + 1)
        files = [self.network.home(index) / "served" for index in others]
        served = {int(height) for file in files if file.exists() for height in file.read_text().split()}
        require(served >= set(missed), "the archives have served what Finn had missed")
        self.await_epoch(6, 125)
        self.say(f"Finn is back, with blocks {missed[0]} to {missed[-1]} from the archives")

    def check(self) -> None:
        height, running = len(self.log()) + 5, self.network.running()
        self.await_height(height)
        require(all(self.log(index)[:height] == self.log()[:height] for index in running), "all have the same chain")
        for node in map(self.network.node, running):
            stakes = {entry["name"]: entry["stake"] for entry in tomllib.loads(node.roster())["member"]}
            require(stakes == {"Ada": 20, "Ben": 20, "Cleo": 35, "Dev": 20, "Finn": 10, "Gus": 20}, "all have the last roster")
            require(not node.evidence(), "nobody has signed two blocks for a height")
        links = self.network.links
        self.say(f"{len(running)} validators agree on {height} blocks; {links.lost} of {links.seen} datagrams were lost")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rhizome", default="rhizome", metavar="PROGRAM")
    parser.add_argument("--loss", type=float, default=0.3, help="the share of datagrams that are lost (default: 0.3)")
    args = parser.parse_args()
    program = shutil.which(args.rhizome)
    if not program:
        parser.error(f"cannot find {args.rhizome}; give its path with --rhizome")
    if not 0 <= args.loss < 1:
        parser.error("--loss must be at least 0, and less than 1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory() as root,
        closing(Network(str(Path(program).resolve()), Path(root), len(NAMES), args.loss)) as network,
    ):
        chain = Chain(network)
        chain.begin()
        chain.admit_gus()
        first_missed = chain.kill_finn()
        chain.retire_eve()
        chain.bring_back_finn(first_missed)
        chain.check()


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
