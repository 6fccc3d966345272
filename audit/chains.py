#!/usr/bin/env python3
"""Does a live chain's whole job over HTTP on 13 real nodes, while nodes and signers fail.

    python3 audit/chains.py BINARY OUT [--seed N] [hosted] [throng] [aside]

It adds votes, remote signers, rosters that are put, archives, ranges, notes and evidence to the network and the faults of
offices.py. chain_check.py judges each record. It takes about five minutes, needs root, and exits with 1 if a promise broke.
"""

import json
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict

import chain_check
from chain_clients import Host, Throng, digest
from chain_signers import Signer
from client import Journal, spawn
from office_clients import watch
from office_plans import HIDDEN, PINS, PUBLIC, RIVALS, Plan, roster_text
from offices import Offices, Operator, main, until
from testbed import Testbed, demand_tokens


class HttpOperator(Operator):
    """Once the network is founded it leaves the roster files alone, so a node that loses its disk starts from the first roster."""

    def __init__(self, bed: Testbed, journal: Journal, producers: tuple[int, ...]) -> None:
        super().__init__(bed, journal, producers)
        self.hosts = [Host(client, bed.keys) for client in self.clients]
        self.clients = [*self.hosts]
        demand_tokens(self.clients)
        self.signers: list[Signer] = []
        self.editions: list[str] = []
        self.is_founded = False

    def text(self, plan: Plan) -> str:
        entries = list(self.entries)
        for signer in self.signers:
            entries[signer.node] += f"signers = [{', '.join(signer.terms)}]\n"
        return roster_text(self.head, entries, self.bed.keys, self.producers, plan)

    def load(self, node: int, plan: Plan) -> None:
        if not self.is_founded:
            super().load(node, plan)
        elif node not in plan.deleted:
            text = self.text(plan)
            self.editions += [text] * (text not in self.editions)
            edition = self.editions.index(text) + 1
            self.hosts[node].wish = edition, f'{text}name = "edition {edition}"\n'


class Chain(Offices):
    operator_kind = HttpOperator
    operator: HttpOperator

    def __init__(self, name: str, seed: int, bed: Testbed, journal: Journal) -> None:
        super().__init__("rivals", seed, bed, journal)
        self.name, self.hosts = name, self.operator.hosts
        if name == "hosted":
            self.operator.signers = [Signer(bed, journal, node, self.dice.random()) for node in (RIVALS[0], HIDDEN)]
            return
        self.contest = Throng(self.operator.clients, self.operator.producers, self.newest, self.dice.random())
        if name == "throng":
            self.plan = Plan(stakes=dict(zip(PUBLIC, [1, 40, 300, 200, 150, 100, 60, 5, 2, 1, 1], strict=True)))
        else:
            self.contest.interval_s = 1
            self.plan = Plan(stakes=dict.fromkeys(PUBLIC, 10) | {RIVALS[1]: 30, 10: 30})

    def is_in_office(self) -> bool:
        hosts = [self.hosts[node] for node in self.members()]
        return all(not host.wish or host.edition() == host.wish[0] for host in hosts) and super().is_in_office()

    def storm(self) -> None:
        self.run(self.partitions(14) + self.strikes(14, 4), 15)
        self.settle()

    def calm(self) -> None:
        self.run([], 15)

    def new_keys(self) -> None:
        """The signers change their keys while their nodes run."""
        self.contest.hold()
        for signer in self.operator.signers:
            signer.add_key(self.contest.highest() + 4)
        self.mend(self.plan)
        until(60, self.is_in_office)
        self.contest.go()
        self.settle()

    def quiet_height(self) -> int:
        self.contest.hold()
        time.sleep(3)
        self.newest.value += 1
        return self.contest.highest()

    def sign_twice(self) -> None:
        """The hidden producer's block reaches one sentry alone. It loses its disk, and behind the other sentry is put other bytes."""
        host, sentry, height = self.hosts[HIDDEN], PINS[HIDDEN][1], self.quiet_height()
        first, second = os.urandom(5000), os.urandom(5000)
        self.bed.loss(0, [HIDDEN, sentry])
        until(20, lambda: host.sign(height, first, why="first") == 202)
        until(20, lambda: self.hosts[sentry].get(height) == 200)
        self.operator.kill(HIDDEN)
        self.bed.loss(0, [sentry])
        self.operator.start(HIDDEN, "empty")
        until(60, lambda: host.sign(height, second, why="second") not in (0, 503))
        time.sleep(2)
        self.contest.go()
        self.settle()
        self.calm()
        self.collect_evidence()

    def set_aside(self) -> None:
        """A block has three fifths of the stake, its rival a fifth, and the last fifth is silent. The chain must get past that."""
        self.operator.kill(10)
        host, height, block, rival = self.hosts[RIVALS[0]], self.quiet_height(), os.urandom(5000), os.urandom(5000)
        self.bed.loss(0, [RIVALS[1]])
        until(5, lambda: self.hosts[RIVALS[1]].sign(height, rival) == 202)
        until(20, lambda: host.sign(height, block, why="stuck") == 202)
        self.contest.go()
        self.run([(3, self.cut([]))], chain_check.ASIDE_S)
        self.operator.kill(host.node)
        self.operator.start(host.node)
        until(20, lambda: host.get(height, digest(block), why="aside") == 200)
        self.journal.note("aside", files=[file.name for file in self.bed.data(host.node).glob(f"blocks/{height}-*")])
        self.settle()

    def collect_evidence(self) -> None:
        """A third party checks each case, and a copy in which one digit is changed."""
        def verify(case: dict[str, list[str]]) -> int:
            command = [self.bed.binary, "evidence", "verify", "--roster", roster]
            return subprocess.run(command, input=json.dumps(case).encode(), capture_output=True, check=False).returncode

        self.operator.write(roster := self.bed.work / "public.toml", self.plan)
        for host in self.hosts:
            status, body = host.ask("GET", "/v1/evidence")
            cases = json.loads(body) if status == 200 else []
            for case in cases:
                first, second = case["headers"]
                altered = second[:250] + ("1" if second[250] == "0" else "0") + second[251:]
                case |= {"verdict": verify(case), "verdict_if_altered": verify(case | {"headers": [first, altered]})}
            host.note("evidence", status=status, cases=cases)
            host.note("cut-off", peers=json.loads(host.ask("GET", "/v1/peers")[1] or "{}").get("cut_off"))

    def sync_from_archives(self) -> None:
        """One node loses its disk. Then it and all others ask for blocks that every node has pruned."""
        def read(host: Host) -> None:
            deadline = time.time() + 60
            for height, name in sorted(self.contest.winners.copy().items())[host.node:host.node + 4]:
                while host.get(height, name, why="archive") != 200 and time.time() < deadline:
                    time.sleep(0.2)

        until(90, lambda: len(self.contest.winners) > 200)
        self.operator.kill(11)
        self.operator.start(11, "empty")
        for thread in [spawn(read, self.hosts[node]) for node in self.members()]:
            thread.join()
        self.settle()

    def rounds(self) -> list[Callable[[], None]]:
        return {
            "hosted": [self.sign_twice, self.storm, self.handover, self.new_keys, self.amnesia, self.island, self.roll, self.sync_from_archives],
            "throng": [self.sign_twice, self.storm, self.handover, self.storm, self.sync_from_archives],
            "aside": [self.set_aside, self.sync_from_archives],
        }[self.name]

    def found(self) -> None:
        self.journal.note("setup", load=os.getloadavg()[0], plan=asdict(self.plan), name=self.name, keys=self.bed.keys)
        fork = multiprocessing.get_context("fork")
        for host in self.hosts:
            fork.Process(target=watch, args=(host, self.newest), daemon=True).start()
            fork.Process(target=host.serve, daemon=True).start()
        for host in self.hosts:
            spawn(host.keep_roster)
        for signer in self.operator.signers:
            signer.start()
        self.bed.forge(0.02)
        self.contest.go()
        self.settle()
        self.has_epochs = True
        self.operator.head = f"genesis = {self.operator.status(RIVALS[0])['epoch']['genesis']}\n{self.operator.head}"
        self.settle()
        self.operator.is_founded = True
        self.settle()

    def play(self) -> None:
        # If the network does not work again, the record shows it.
        with suppress(TimeoutError):
            self.found()
            for signer in self.operator.signers:
                signer.is_struck.set()
            for story in self.rounds():
                self.loss = self.dice.choice([0.1, 0.2, 0.3, 0.3])
                self.journal.note("round", name=story.__name__, loss=self.loss)
                self.bed.loss(self.loss)
                story()
        self.collect_evidence()
        self.finish()


if __name__ == "__main__":
    sys.exit(0 if main(__doc__, Chain, list(chain_check.CHECKS), chain_check.report) else 1)
