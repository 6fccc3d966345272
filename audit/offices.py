#!/usr/bin/env python3
"""Changes rosters, stakes and witnesses at different times on 13 real nodes, during faults and under load.

    python3 audit/offices.py BINARY OUT [--seed N] [rivals] [sole] [lists]

Each programme leaves its record in OUT/NAME-SEED, where office_check.py judges it. They run at once, in about five
minutes, each in network and mount namespaces of its own. It needs root. It exits with 1 if a promise broke.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path
from typing import Any

import office_check
from client import Client, Journal, spawn
from office_clients import Contest, watch
from office_plans import (
    FOLLOWER,
    HIDDEN,
    MAY_LEAVE,
    NODES,
    PINS,
    PUBLIC,
    RIVALS,
    Plan,
    Planner,
    roster_text,
)
from testbed import Testbed

# The producers, the step between heights, and whether the rosters have stakes.
PROGRAMMES = {
    "rivals": ((*RIVALS, HIDDEN), 1, True),
    "sole": ((HIDDEN,), 3, True),
    "lists": ((*RIVALS, HIDDEN), 1, False),
}
# Seconds from the start of a round, and what happens then.
Steps = list[tuple[float, Callable[[], object]]]


def until(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.25)
    return True


class Operator:
    """Runs the nodes, each with a roster file of its own. Only the main thread may start one."""

    def __init__(self, bed: Testbed, journal: Journal, producers: tuple[int, ...]) -> None:
        self.bed, self.journal, self.producers = bed, journal, producers
        self.clients = [Client(node, bed.host(node), journal, bed.data(node)) for node in NODES]
        self.head, *self.entries = (bed.work / "net/roster.toml").read_text().split("[[member]]")
        if len(producers) == 1:
            self.head = re.sub("(?m)^(schedule|positions) = .*\n", "", self.head)
        self.paused: set[int] = set()
        self.backed_up: set[int] = set()
        for node in NODES:
            bed.config(node).write_text(bed.config(node).read_text().replace("../roster.toml", "roster.toml") + "workers = 1\n")
        for node, pins in PINS.items():
            for pin in pins:
                self.pin(node, pin, f'address = "{bed.host(pin)}:7000"\n')
                self.pin(pin, node, "")

    def pin(self, node: int, other: int, address: str) -> None:
        entry = tomllib.loads(self.entries[other])
        with open(self.bed.config(node), "a") as file:
            file.write(f'[[pin]]\n{address}key = "{entry["key"]}"\nlink_key = "{entry["link_key"]}"\n')

    def status(self, node: int) -> dict[str, Any]:
        return json.loads(self.clients[node].ask("GET", "/v1/status", timeout=3)[1] or "{}")

    def text(self, plan: Plan) -> str:
        return roster_text(self.head, self.entries, self.bed.keys, self.producers, plan)

    def write(self, file: Path, plan: Plan) -> None:
        file.with_suffix(".new").write_text(self.text(plan))
        file.with_suffix(".new").rename(file)

    def load(self, node: int, plan: Plan) -> None:
        """A deleted member is never told, and runs on with the roster that it has."""
        if node not in plan.deleted:
            self.write(self.bed.config(node).with_name("roster.toml"), plan)
            spawn(self.reload, node, self.bed.processes.get(node))

    def reload(self, node: int, process: object) -> None:
        """Tries until that process has answered or ended. The next one reads the file anyway."""
        while process and self.bed.processes.get(node) is process:
            status, body = self.clients[node].ask("POST", "/v1/roster/reload")
            if status:
                return self.journal.note("reload", node=node, status=status, answer=json.loads(body))
            time.sleep(0.1)

    def kill(self, node: int) -> None:
        if node in self.bed.processes:
            self.paused.discard(node)
            self.bed.kill(node)

    def start(self, node: int, disk: str = "intact") -> None:
        if node not in self.bed.processes:
            self.bed.start(node, "empty" if disk == "old" and node not in self.backed_up else disk)
            self.backed_up -= {node} if disk == "old" else set()

    def pause(self, node: int) -> None:
        if node in self.bed.processes and node not in self.paused:
            self.paused.add(node)
            self.bed.pause(node)

    def resume(self, node: int) -> None:
        if node in self.paused:
            self.paused.remove(node)
            self.bed.resume(node)

    def back_up(self, node: int) -> None:
        if node not in self.backed_up and self.bed.data(node).exists():
            self.bed.back_up(node)
            self.backed_up.add(node)

    def refound(self, plan: Plan, above: int, beside: int) -> None:
        file = self.bed.work / "refounded.toml"
        self.write(file, plan)
        command = ["roster", "refound", "--roster", file, "--above", str(above), "--api", f"{self.bed.host(beside)}:7002"]
        subprocess.run([self.bed.binary, *command], check=True, stdout=subprocess.DEVNULL)
        self.head = file.read_text().split("[[member]]")[0]


class Offices:
    """Rounds of a change among faults. After each, all is made whole, and the network must work again."""

    operator_kind = Operator

    def __init__(self, name: str, seed: int, bed: Testbed, journal: Journal) -> None:
        producers, step, has_stake = PROGRAMMES[name]
        self.bed, self.journal, self.dice = bed, journal, random.Random(f"{name} {seed}")
        self.operator, self.planner = self.operator_kind(bed, journal, producers), Planner(self.dice, has_stake)
        self.plan, self.loss = self.planner.first(), 0.1
        self.newest = multiprocessing.Value("i", 0)
        for client in self.operator.clients:
            client.height_at = partial(int.__mul__, step)
        self.contest = Contest(self.operator.clients, producers, self.newest, self.dice.random())
        self.has_epochs = False

    def members(self) -> list[int]:
        return [node for node in NODES if node not in self.plan.deleted]

    def cut(self, side: list[int], one_way: bool = False) -> Callable[[], object]:
        return partial(self.bed.loss, self.loss, side, one_way)

    def with_pinned(self, side: list[int]) -> list[int]:
        """The hidden nodes go with a pin of theirs, by lot."""
        return side + [node for node, pins in PINS.items() if self.dice.choice(pins) in side]

    def roll_out(self, plan: Plan, nodes: list[int], first_s: float, last_s: float) -> Steps:
        self.journal.note("plan", **asdict(plan))
        return [(self.dice.uniform(first_s, last_s), partial(self.operator.load, node, plan)) for node in nodes]

    def partitions(self, seconds: float) -> Steps:
        dice, at = self.dice, self.dice.uniform(0, 2)
        steps: Steps = []
        while at < seconds:
            side = self.with_pinned(dice.sample(PUBLIC, dice.choice([0, 1, 2, 3, 3, 4, 5])))
            steps.append((at, self.cut(side, dice.random() < 0.25)))
            at += dice.choice([1, 3, 7, 7])
        return steps

    def strikes(self, seconds: float, count: int) -> Steps:
        """Kills and pauses of any node, and lost or old disks at those that may have them."""
        dice, operator = self.dice, self.operator
        forgetful = [*self.planner.forgetful, HIDDEN, FOLLOWER]
        steps: Steps = [(0, partial(operator.back_up, node)) for node in forgetful]
        for node in dice.sample(NODES, count) + dice.sample(forgetful, 2):
            at, disk = dice.uniform(0, seconds - 3), dice.choice(["empty", "old"] if node in forgetful else ["intact", "torn"])
            steps += [(at, partial(operator.kill, node)), (at + dice.choice([0.1, 1.6, 3]), partial(operator.start, node, disk))]
        for node in dice.sample(NODES, 2):
            at = dice.uniform(0, seconds - 4)
            steps += [(at, partial(operator.pause, node)), (at + dice.choice([0.5, 2, 4]), partial(operator.resume, node))]
        return steps

    def run(self, steps: Steps, seconds: float) -> None:
        began = time.time()
        for at, action in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0, began + at - time.time()))
            action()
        time.sleep(max(0, began + seconds - time.time()))

    def roll(self) -> None:
        """One new roster reaches the nodes over 10 s, while the partitions shift."""
        self.plan = self.planner.spread(self.plan)
        self.run(self.roll_out(self.plan, list(NODES), 0, 10) + self.partitions(12) + self.strikes(12, 4), 13)
        self.settle()

    def island(self) -> None:
        """A quorum of the new witnesses and a producer get the new roster, about when they are cut off. The rest keep the old."""
        self.plan = self.planner.narrow(self.plan)
        side = self.with_pinned([*self.plan.core, self.dice.choice(RIVALS)])
        at = self.dice.choice([0, 0.9, 1.3, 2])
        steps = self.roll_out(self.plan, side, 1, 1.1) + [(at, self.cut(side))]
        self.run(steps + self.strikes(11, 2), 12)
        self.settle()

    def handover(self) -> None:
        """All get the new roster at once. The faults aim at the seconds in which the witnesses change."""
        dice, old, self.plan = self.dice, self.plan, self.planner.narrow(self.plan)
        at = dice.uniform(0.3, 2.5)
        side = self.with_pinned([*(dice.choice([old.core, self.plan.core]) or self.plan.core), dice.choice(RIVALS)])
        steps = self.roll_out(self.plan, list(NODES), 0, 0.3) + [(at, self.cut(side))]
        for node in dice.sample(NODES, dice.choice([4, len(NODES)])):
            killed = dice.uniform(0.3, 3)
            disk = "old" if node in self.planner.forgetful else "intact"
            steps += [(killed, partial(self.operator.kill, node)), (killed + 1, partial(self.operator.start, node, disk))]
        self.run(steps, 11)
        self.settle()

    def amnesia(self) -> None:
        """A few miss some blocks. Then all that lose their disks come back on the side of those few."""
        dice, operator, forgetful = self.dice, self.operator, [*self.planner.forgetful, HIDDEN]
        few: list[int] = []
        for node in dice.sample(PUBLIC, len(PUBLIC)):
            few += [node] * (node not in [*forgetful, *RIVALS] and 3 * self.plan.weight((*few, node)) < self.plan.weight())
        steps: Steps = [(0, self.cut(few)), (6, self.cut([*few, *forgetful, FOLLOWER]))]
        for node in forgetful:
            steps += [(0, partial(operator.back_up, node)), (6, partial(operator.kill, node))]
            steps += [(6.2, partial(operator.start, node, dice.choice(["empty", "old"])))]
        self.run(steps, 13)
        self.settle()

    def overlap(self) -> None:
        """A second roster overtakes the first, which some nodes never get."""
        old, abandoned = self.plan, self.planner.narrow(self.plan)
        self.plan = self.planner.narrow(abandoned)
        steps = self.roll_out(abandoned, self.dice.sample(NODES, 10), 0, 5) + self.roll_out(self.plan, list(NODES), 5, 11)
        self.run(steps + self.partitions(12) + self.strikes(12, 3), 13)
        self.settle(abandoned=[abandoned, old])

    def refounding(self) -> None:
        """Over a third of the stake is gone for good, and the operator does as `rhizome roster refound --help` says."""
        gone = tuple(self.dice.sample(MAY_LEAVE, 2))
        self.plan = Plan(stakes=dict.fromkeys(PUBLIC, 10) | dict.fromkeys(gone, 30) | dict.fromkeys(self.planner.forgetful, 5))
        self.settle()
        few = self.with_pinned([self.dice.choice([node for node in MAY_LEAVE if node not in gone]), 5])
        self.run([(0, self.cut(few)), *[(4, partial(self.operator.kill, node)) for node in gone]], 5)
        self.plan = replace(self.plan, deleted=gone)
        self.refound(self.partitions(6))
        self.settle()

    def refound(self, faults: Steps) -> None:
        self.contest.hold()
        self.operator.refound(self.plan, self.contest.highest(), beside=RIVALS[1])
        self.run(self.roll_out(self.plan, list(NODES), 0, 4) + faults, 6)
        self.contest.go()

    def works_within(self, seconds: float, since: float) -> bool:
        """Waits for the change to end, then for a 201 at each producer, and for all members to be ready together."""
        deadline = time.time() + seconds

        def are_ready() -> bool:
            return all(self.operator.clients[node].ask("GET", "/readyz")[0] == 200 for node in self.members())

        if not until(seconds, self.is_in_office):
            return False
        since = max(since, time.time())
        return until(deadline - time.time(), lambda: are_ready() and min(self.contest.last_win.values()) > since)

    def is_in_office(self) -> bool:
        statuses = [self.operator.status(node) for node in self.members() if node in PUBLIC]
        epochs = [status.get("epoch") or {} for status in statuses]
        if any(epoch.get("is_changing") or epoch.get("is_witness") != epoch.get("is_in_office") for epoch in epochs):
            return False
        return len({(status.get("roster"), epoch.get("hash")) for status, epoch in zip(statuses, epochs)}) == 1

    def mend(self, plan: Plan) -> float:
        self.bed.loss(self.loss)
        for node in NODES:
            self.operator.load(node, plan)
            self.operator.resume(node)
            if node not in plan.deleted:
                self.operator.start(node)
        return time.time()

    def settle(self, abandoned: list[Plan] | None = None) -> None:
        """Only changes that overlapped may need a cure."""
        since = self.mend(self.plan)
        if abandoned and self.has_epochs and not self.works_within(30, since):
            for plan in abandoned:
                self.journal.note("cure", how="an abandoned roster")
                if self.works_within(20, self.mend(plan)):
                    break
            else:
                self.journal.note("cure", how="refound")
                self.refound([])
            since = self.mend(self.plan)
        self.journal.note("whole", members=self.members())
        # Where `status` shows no epoch, nothing says when a change is over.
        is_working = self.works_within(office_check.RESUME_S, since + (0 if self.has_epochs else 4))
        self.journal.note("settled", is_working=is_working, statuses=[self.operator.status(node) for node in NODES])
        if not is_working:
            raise TimeoutError("the network does not work again")

    def read_back(self) -> None:
        """Asks every member for the newest confirmed blocks by hash, until they come."""
        def read(client: Client) -> None:
            deadline = time.time() + 60
            for height, name in sorted(self.contest.winners.items())[-office_check.NEWEST:]:
                while client.get(height, name, why="last") not in (200, 410) and time.time() < deadline:
                    time.sleep(0.2)

        for thread in [spawn(read, self.operator.clients[node]) for node in self.members()]:
            thread.join()

    def play(self) -> None:
        operator = self.operator
        self.journal.note("setup", load=os.getloadavg()[0], plan=asdict(self.plan))
        for client in operator.clients:
            multiprocessing.get_context("fork").Process(target=watch, args=(client, self.newest), daemon=True).start()
        self.contest.go()
        try:
            self.settle()
            if epoch := operator.status(RIVALS[0]).get("epoch"):
                self.has_epochs, operator.head = True, f"genesis = {epoch['genesis']}\n{operator.head}"
                self.settle()
            rounds = [self.island, self.island, self.handover, self.roll, self.amnesia, self.overlap]
            rounds += [self.island, self.amnesia, self.handover, self.roll, self.overlap]
            for story in rounds + [self.refounding] * (self.has_epochs and self.planner.has_stake):
                self.loss = self.dice.choice([0, 0.1, 0.2, 0.3])
                self.journal.note("round", name=story.__name__, loss=self.loss)
                self.bed.loss(self.loss)
                story()
        except TimeoutError:
            pass  # The record shows it.
        self.finish()

    def finish(self) -> None:
        self.contest.hold()
        self.read_back()
        time.sleep(2)
        self.bed.mark("end")
        self.journal.note("end", members=self.members())


def play(story: type[Offices], name: str, seed: int, binary: Path, out: Path) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    out.mkdir(parents=True)
    journal = Journal(out / "record.jsonl")
    with tempfile.TemporaryDirectory() as disks:
        subprocess.run(["mount", "-t", "tmpfs", "disks", disks], check=True)
        # Release 0.3.0 has no `--any-height`, so the schedule is put in afterwards.
        bed = Testbed(binary, [Path(disks)], out, journal, len(NODES), {}, producers=3, trusted=True)
        roster = bed.work / "net/roster.toml"
        roster.write_text('schedule = "any"\n' + re.sub(r"(?m)^(\[schedule.*|schedule = .*|length = .*)\n", "", roster.read_text()))
        try:
            story(name, seed, bed, journal).play()
        finally:
            bed.close()
            subprocess.run(["umount", "--lazy", disks], check=True)


def main(usage: str | None, story: type[Offices], programmes: list[str], report: Callable[[Path], bool]) -> bool:
    parser = argparse.ArgumentParser(description=usage, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("programmes", nargs="*", default=programmes, help="all, unless named")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_intermixed_args()
    if unknown := set(options.programmes) - set(programmes):
        parser.error(f"no such programme: {', '.join(unknown)}")
    outs = {name: options.out / f"{name}-{options.seed}" for name in options.programmes}
    if name := os.environ.get("OFFICES_INSIDE"):
        play(story, name, options.seed, options.binary.resolve(), outs[name])
        return True
    if used := [str(out) for out in outs.values() if out.exists()]:
        parser.error(f"there is a record already: {', '.join(used)}")
    command = ["unshare", "--mount", "--net", sys.executable, "-B", *sys.argv]
    runs = {name: subprocess.Popen(command, env=os.environ | {"OFFICES_INSIDE": name}) for name in outs}
    verdicts = [(run.wait() == 0) & report(outs[name]) for name, run in runs.items()]
    return all(verdicts)


if __name__ == "__main__":
    sys.exit(0 if main(__doc__, Offices, list(PROGRAMMES), office_check.report) else 1)
