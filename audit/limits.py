"""Ceilings on rates, a clock in the roster, and a partition that outlasts every timer."""

import struct
import subprocess
import time
from pathlib import Path

from client import spawn
from operating import Operated
from programme import MIB
from testbed import CAP_FIELDS, CAPS, OFFERED


class Ceilings(Operated):
    """Some nodes have ceilings well below their lines. They start, relay, catch up, serve others, and see the loss come and go."""

    nodes, honest, first_loss, warm_up = 10, range(10), 0.2, 12
    MBIT = {"uplink 0": 150, "uplink 3": 20, "downlink 5": 80, "uplink 6": 100, "downlink 6": 100}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        for name, mbit in self.MBIT.items():
            way, node = name.split()
            self.add(int(node), f"{way}_mbit = {mbit}\n")
        journal.note("ceilings", mbit=self.MBIT)

    def plan_faults(self):
        self.every(0.1, lambda: self.journal.note("carried", began=time.time(), bytes={
            name: self.bed.caps[CAPS.index(name) * CAP_FIELDS + OFFERED] for name in self.MBIT}))

    def tell(self):
        self.flow(8 * MIB, 2)
        time.sleep(12)
        for share in 0.3, 0:
            self.phase(f"loss of {share:.0%}")
            self.bed.loss(share)
            time.sleep(6)
        self.phase("catching up")
        self.bed.loss(0.3)
        self.kill(wiped := (5, 6, 8))
        self.start(wiped, "empty")
        time.sleep(8)
        for name, share in ("the loss ends", 0), ("the loss is back", 0.3), ("the loss ends again", 0):
            self.phase(name)
            self.bed.loss(share)
            time.sleep(5)
        self.stop_flow()
        time.sleep(18)


class Clocks(Operated):
    """Four producers go by their own clocks, which are a slot and nearly 5 s apart. The fourth's is a minute fast, and it is hostile."""

    SLOT, HEIGHTS, RUSHER, STEPPED = 0.5, 190, 3, 7
    SKEWS = [2.7, -2.7, 0, 60, 2.7, -2.7, 1, 2.7, -2.7, -1, 2.7, -2.7]
    honest, hostile, layout, first_loss, warm_up = [0, 1, 2, *range(4, 12)], [RUSHER], {"producers": 4}, 0.2, 12

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.genesis = round(time.time() + self.warm_up + 4)
        self.head += f"clock = {{ genesis_ms = {1000 * self.genesis}, slot_ms = {round(1000 * self.SLOT)} }}\n"
        self.write_roster()
        self.add(self.RUSHER, "publish_quorum = 1\npublish_copies = 0\n")
        journal.note("clock", genesis=self.genesis, slot=self.SLOT, fastest=max(self.SKEWS[node] for node in self.honest))
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", bed.work / "skew.so", Path(__file__).with_name("skew.c"), "-ldl"], check=True)
        for node in bed.nodes:
            (bed.work / f"skew-{node}").touch()
            self.set_clock(node, self.SKEWS[node])
            bed.wrappers[node] = ["env", f"LD_PRELOAD={bed.work}/skew.so", f"SKEW_FILE={bed.work}/skew-{node}"]

    def set_clock(self, node, seconds):
        with open(self.bed.work / f"skew-{node}", "r+b") as file:
            file.write(struct.pack("q", round(seconds * 1e9)))
        self.journal.note("skew", node=node, seconds=seconds)

    def owner(self, height):
        return (height - 1) % 4

    def produce(self, node):
        for height in range(node + 1, self.HEIGHTS + 1, 4):
            block = self.make(height, MIB, hostile=node == self.RUSHER)
            time.sleep(max(0, self.genesis + (height - 1) * self.SLOT - self.SKEWS[node] - time.time()))
            if node == self.RUSHER:
                self.clients[node].put(height, block, why="hostile")
            else:
                self.newest.value = max(self.newest.value, height)
                self.confirm(height, block, timed=True)

    def look(self, node):
        began, status = time.time(), self.status(node)
        if status:
            self.journal.note("position", node=node, began=began, position=status["position"] or 0)
            self.note_kept(node, most=176 + 64 + 4)

    def tell(self):
        bed = self.bed
        for node in self.honest:
            self.every(0.5, lambda node=node: self.look(node))
        producers = [spawn(self.produce, node) for node in range(4)]
        for seconds, name, act in [
            (15, "a clock is set back", lambda: self.set_clock(self.STEPPED, -2.7)),
            (10, "paused", lambda: bed.pause(9)), (6, "resumed", lambda: bed.resume(9)),
            (8, "cut off", lambda: self.cut([10])), (7, "healed", self.cut),
            (4, "the hostile producer's clock is set right", lambda: self.set_clock(self.RUSHER, 0)),
            (22, "empty disks", lambda: (self.kill((4, 8)), self.start((4, 8), "empty"))),
            (6, "an intact disk", lambda: (self.kill([11]), self.start([11]))),
        ]:
            time.sleep(seconds)
            self.phase(name)
            act()
        for producer in producers:
            producer.join()
        time.sleep(6)


class Exile(Operated):
    """Two halves, each with a producer, are apart for eleven minutes. Both get blocks all the while, and neither can confirm one."""

    layout, first_loss, FAR = {"producers": 2, "trusted": True}, 0.1, range(1, 12, 2)

    def owner(self, height):
        return (height - 1) % 2

    def part(self):
        self.phase("apart", minority=True)
        return self.sign

    def tell(self):
        self.fill(4, 2000)
        time.sleep(2)
        self.cut(self.FAR)
        step = self.part()
        time.sleep(8)
        self.flow(2000, 1.4, step)
        time.sleep(655)
        self.phase("healed")
        self.cut()
        time.sleep(15)
        for height, block in list(self.bodies.items())[:-1]:
            self.expect("the same bytes after the heal", self.TAKEN[0], self.confirm(height, block, why="again"))
        self.flow(2000, 1.4, timed=True)
        time.sleep(48)
        self.stop_flow()
        time.sleep(3)


class Schism(Exile):
    """The same, but the producers have `publish_copies = 0`, and so no witnesses. So both halves take blocks all the while."""

    TAKEN = (202,)

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        for producer in 0, 1:
            self.add(producer, "publish_copies = 0\n")

    def part(self):
        self.phase("apart", quorum=True)
        return self.confirm

    def confirm(self, height, block, **labels):
        return super().confirm(height, block, has_no_witnesses=True, **labels)
