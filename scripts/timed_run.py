"""A run's gathered records and timings, on one clock: the producer's, in milliseconds after the plan's first block."""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import timings

PRODUCER = 0
# The most that one datagram of 1,500 bytes can carry, beside IP, UDP, a tag and a packet number.
BEST_PAYLOAD = 1448
# A longer way is taken for a loop.
MAX_HOPS = 64


def percentile(values: Iterable[float], percent: float) -> float:
    """By nearest rank, as the checker counts."""
    ranked = sorted(values)
    return ranked[max(0, math.ceil(len(ranked) * percent / 100) - 1)] if ranked else math.nan


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


class Machine:
    def __init__(self, out: Path) -> None:
        self.timings: dict[str, Any] = json.loads((out / timings.FILE).read_text())
        self.facts: dict[str, list[dict[str, Any]]] = defaultdict(list)
        for fact in map(json.loads, (out / "records.jsonl").read_text().splitlines()):
            self.facts[fact["is"]].append(fact)
        # The most exact comparison of clocks had the shortest round trip to the producer, and its error is half of that.
        error_us, offset_us = min(((fact["error_us"], fact["offset_us"]) for fact in self.facts["clock"]), default=(0, 0))
        self.one_way, self.offset = error_us / 1e3, offset_us / 1e3
        roles = {fact["node"]: fact["role"] for fact in self.facts["node"]}
        self.nodes = len(roles)
        self.relays = [node for node, role in roles.items() if role == "honest" and node != PRODUCER]
        self.host, self.continent = (self.facts["node"][-1][key] for key in ("city", "continent"))
        self.totals = {name: list(itertools.accumulate(steps)) for name, steps in self.timings["columns"].items()}
        self.ticks = [at + self.offset for at in self.totals["elapsed"]]

    def time_of(self, fact: dict[str, Any]) -> float:
        return float(fact["at_us"] / 1e3 - self.timings["first_block"] * 1e3 + self.offset)

    def used(self, start: float, end: float) -> Counter[str]:
        """Each column's growth during a time. Within a tick it is taken to be even."""
        used: dict[str, Any] = dict.fromkeys(self.totals, 0.0)
        for at, sign in ((start, -1), (end, 1)):
            after = min(max(bisect.bisect(self.ticks, at), 1), len(self.ticks) - 1)
            share = min(max((at - self.ticks[after - 1]) / max(self.ticks[after] - self.ticks[after - 1], 1), 0), 1)
            for name, totals in self.totals.items():
                used[name] += sign * (totals[after - 1] + share * (totals[after] - totals[after - 1]))
        used["all"] = used["busy"] + used["steal"] + used["idle"] + used["iowait"]
        used["network"] = used["busy"] - used["node_user"] - used["node_system"] - used["lab"]
        used["node_ms"] = used["elapsed"] * self.nodes
        return Counter(used)

    def other_us_per_datagram(self) -> float:
        """What the busiest thread outside the nodes took for a datagram, in the quarter of the ticks with the most."""
        columns = self.timings["columns"]
        datagrams = map(sum, zip(columns["received"], columns["sent"], strict=True))
        ticks = sorted(zip(datagrams, columns["other_run"], strict=True))[-max(1, len(self.ticks) // 4) :]
        return ratio(1e3 * sum(ms for _, ms in ticks), sum(count for count, _ in ticks))


@dataclass
class Delivery:
    """One block at one relay. Times count from the first publish call, and what never happened is infinite."""

    machine: Machine
    node: int
    height: int
    took: float
    # Of `timings.PHASES`, as far as the node's last trace has them.
    phases: dict[str, float]
    ways: Counter[str]
    # Whether the node or the producer was away at some time between the publish and the delivery.
    met_fault: bool


class Run:
    def __init__(self, collected: Path, interval_ms: float) -> None:
        self.name, self.interval_ms = collected.name, interval_ms
        self.machines = [Machine(path.parent) for path in sorted(collected.rglob(timings.FILE))]
        self.published: dict[int, float] = {}
        for machine in self.machines:
            for fact in machine.facts["published"]:
                self.published[fact["height"]] = min(machine.time_of(fact), self.published.get(fact["height"], math.inf))
        with_relays = [machine for machine in self.machines if machine.relays]
        if not self.published or not with_relays:
            raise SystemExit(f"{collected} needs the {timings.FILE} of the producer's machine, and of one with a relay")
        # The counters cannot tell a machine's nodes apart, so those with nothing but relays are the measure.
        self.measured = [machine for machine in with_relays if len(machine.relays) == machine.nodes] or with_relays
        self.plan = self.machines[0].timings["plan"]
        absences = self.absences()
        self.deliveries = [delivery for machine in with_relays for delivery in self.deliveries_at(machine, absences)]

    def absences(self) -> dict[int, list[list[float]]]:
        """When each node was stopped or paused."""
        away: dict[int, list[list[float]]] = defaultdict(list)
        for machine in self.machines:
            facts = [fact for kind in ("stopped", "paused", "started", "resumed") for fact in machine.facts[kind]]
            for fact in sorted(facts, key=machine.time_of):
                if fact["is"] in ("stopped", "paused"):
                    away[fact["node"]].append([machine.time_of(fact), math.inf])
                elif away[fact["node"]]:
                    away[fact["node"]][-1][1] = machine.time_of(fact)
        return away

    def deliveries_at(self, machine: Machine, absences: dict[int, list[list[float]]]) -> Iterable[Delivery]:
        seen = {(fact["node"], fact["height"]): machine.time_of(fact) for fact in reversed(machine.facts["delivered"])}
        for node, (height, began) in itertools.product(machine.relays, self.published.items()):
            block = machine.timings["nodes"].get(str(node), {}).get(str(height), {})
            reached = zip(timings.PHASES, block.get("phases", []), strict=False)
            phases = {phase: at + machine.offset - began for phase, at in reached if at is not None}
            ended = seen.get((node, height), math.inf)
            met_fault = any(left < ended and began < back for left, back in absences[node] + absences[PRODUCER])
            yield Delivery(machine, node, height, ended - began, phases, Counter(block.get("ways")), met_fault)

    def by_block(self) -> Iterable[list[Delivery]]:
        blocks = defaultdict(list)
        for delivery in self.deliveries:
            blocks[delivery.height].append(delivery)
        return blocks.values()

    def used_by_mean_machine(self, lengths: dict[int, float]) -> dict[str, float]:
        """For the mean block, during so many milliseconds from the publish of each height."""
        used: Counter[str] = Counter()
        for machine, (height, length) in itertools.product(self.measured, lengths.items()):
            used.update(machine.used(self.published[height], self.published[height] + length))
        return {name: total / len(self.measured) / len(lengths) for name, total in used.items()}

    def used_by_mean_node(self) -> dict[str, float]:
        """For the mean block, with the idle time until the next."""
        used: Counter[str] = Counter()
        for machine in self.measured:
            used.update(machine.used(min(self.published.values()), max(self.published.values()) + self.interval_ms))
        blocks = len(self.published) * sum(machine.nodes for machine in self.measured)
        return {name: total / blocks for name, total in used.items()}

    def ways(self) -> Counter[str]:
        ways: Counter[str] = Counter()
        for delivery in self.deliveries:
            ways.update(delivery.ways)
        return ways

    def routes(self) -> tuple[float, float]:
        """The share of its generations that the mean relay sent on, and their mean hops, for the middle block."""
        senders = {
            (int(node), generation): sender
            for machine in self.machines
            for node, blocks in machine.timings["nodes"].items()
            for block in blocks.values()
            for generation, sender in block.get("senders", {}).items()
        }
        sent_on = {(sender, generation) for (_, generation), sender in senders.items()} & senders.keys()
        hops = []
        for (_, generation), sender in senders.items():
            node, count = sender, 1
            while (node, generation) in senders and count < MAX_HOPS:
                node, count = senders[node, generation], count + 1
            if node == PRODUCER:
                hops.append(count)
        return ratio(len(sent_on), len(senders)), ratio(sum(hops), len(hops))

    def limit(self) -> "Limit":
        pieces, kept = math.ceil(self.plan["block_size"] / BEST_PAYLOAD), 1 - self.plan["loss"]
        mbit = min(fact["caps"]["uplink_mbit"] for machine in self.machines for fact in machine.facts["capped"])
        continents = defaultdict(list)
        for machine in self.measured:
            continents[machine.continent].append(machine.one_way)
        return Limit(
            line_ms=self.plan["block_size"] * 8e-3 / mbit / kept,
            farthest_ms=max(percentile(delays, 50) for delays in continents.values()),
            nodes=round(percentile((machine.nodes for machine in self.measured), 50)),
            datagrams=pieces + pieces / kept,
            datagram_us=percentile((machine.other_us_per_datagram() for machine in self.measured), 50),
        )


@dataclass
class Limit:
    """The least time in which these lines and machines could deliver a block everywhere, with no arithmetic at all."""

    line_ms: float
    farthest_ms: float
    # The median machine's nodes must each receive the block once, and on average send it once through the loss.
    nodes: int
    datagrams: float
    datagram_us: float

    def thread_ms(self) -> float:
        return self.nodes * self.datagrams * self.datagram_us / 1e3

    def ms(self) -> float:
        return max(self.line_ms, self.thread_ms()) + self.farthest_ms
