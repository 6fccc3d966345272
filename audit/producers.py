"""Nine producers take turns under a consensus that gives the position, and three of them are hostile.

Two of the three are ordinary nodes with a hostile client. The rusher picks its moment, and later lies to its node about
the position. The twins share a key, each reaches half of the mesh, and they sign different blocks.
"""

import multiprocessing
import random
import time

from blake3 import blake3

from client import spawn
from programme import MIB, Programme

PRODUCERS, HEIGHTS, SLOT = 9, 63, 2
RUSHER, TWIN, LAB, OTHER_TWIN = 1, 4, 7, 15
HONEST = [node for node in range(15) if node not in (RUSHER, TWIN, LAB)]
# At this height only one honest node hears of the second block, and two others have no link to that node.
HIDDEN, HOLDER, STRANGERS = 32, 14, (9, 10)
RUSH_FROM = 36


def owner(height):
    return (height - 1) % PRODUCERS


def begins(height):
    return SLOT * (height - 1)


class Producers(Programme):
    nodes, honest, hostile = 16, HONEST, [RUSHER, TWIN, LAB]
    lab_peers = {LAB: ["--kind", "runaway"]}
    layout = {"producers": PRODUCERS, "twin_of": TWIN}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.position = multiprocessing.Value("q", 0, lock=False)
        for client in self.clients:
            client.position = self.position
        self.clients[RUSHER].position = multiprocessing.Value("q", 0, lock=False)
        for node in RUSHER, TWIN, OTHER_TWIN:
            with open(bed.config(node), "a") as settings:
                settings.write("publish_quorum = 1\npublish_copies = 0\n")
        bed.severed += [{node, TWIN if node >= 9 else OTHER_TWIN} for node in bed.nodes]
        bed.severed += [{HOLDER, node} for node in STRANGERS]

    def plan_faults(self):
        at, bed = self.at, self.bed
        for node in RUSHER, TWIN, OTHER_TWIN:
            spawn(self.clients[node].give_position)
        at(-0.1, self.phase, "hostile producers")
        at(5.9, self.settled)
        at(18.4, self.restart, 11, 3)
        at(29.2, self.restart, 12, 1, "empty")
        at(38.3, bed.pause, 0)
        at(45, bed.resume, 0)
        at(48, bed.kill, LAB)
        at(48.1, bed.lab_peers.update, {LAB: ["--kind", "deafener"]})
        at(48.2, bed.start, LAB)
        at(begins(47) + 1.6, self.restart, 2, 0, "empty")
        at(begins(49) + 1.6, self.restart, 3, 0, "empty")
        at(begins(49) + 1.7, spawn, lambda: self.put_until_answered(3, 49, b"a rival", why="rival"))
        at(begins(50) + 1, self.restart, 13, 0)

    def ask(self, nodes, height, block):
        hash = blake3(block).hexdigest()
        for node in nodes:
            spawn(self.clients[node].get, height, hash)

    def propose(self, height):
        """One validator asks for the block by hash as soon as it is confirmed, and another for one that never existed."""
        block = self.make(height, 8 * MIB)
        self.wait_for(begins(height))
        self.put_until_answered(owner(height), height, block, why="publish", timed=True)
        self.ask(random.sample(HONEST, 1), height, block)
        self.ask(random.sample(HONEST, 1), height, b"never signed")

    def put_hostile(self, node, height, block, query=""):
        return self.clients[node].put(height, block, query=query, why="hostile")

    def equivocate(self, height):
        """All ask for one of the two blocks, and later for the other."""
        blocks = [self.make(height, 8 * MIB, hostile=True) for _ in range(2)]
        self.wait_for(begins(height))
        if height == HIDDEN:
            self.bed.loss(0.3, (HOLDER, OTHER_TWIN))
        for node, block in zip((TWIN, OTHER_TWIN), blocks):
            spawn(self.put_hostile, node, height, block)
        if height == HIDDEN:
            self.wait_for(begins(height) + 6)
            self.timeline.enter(0, 0, self.restart, (OTHER_TWIN, 14, "empty"))
            self.bed.loss(0.3)
            self.wait_for(begins(height) + 11)
            self.ask(STRANGERS, height, blocks[1])
        self.wait_for(begins(height) + (15 if height == HIDDEN else 1.9))
        self.ask(HONEST, height, blocks[1])
        time.sleep(6)
        self.ask(HONEST, height, blocks[0])

    def rush(self):
        """Puts 16 MiB for each turn 100 ms before the next honest block. Then it puts thirty turns at once, and leaps."""
        position = self.clients[RUSHER].position
        for height in range(RUSHER + 1, RUSH_FROM, PRODUCERS):
            block, position.value = self.make(height, 16 * MIB, hostile=True), height - 1
            self.wait_for(begins(height + 1) - 0.1)
            self.put_hostile(RUSHER, height, block)
        self.wait_for(begins(RUSH_FROM) - 0.5)
        turns = [height for height in range(RUSH_FROM, RUSH_FROM + 30 * PRODUCERS) if owner(height) == RUSHER]
        for height in turns + [(1 << 40) * PRODUCERS + RUSHER + 1]:
            block, position.value = self.make(height, 16 * MIB, hostile=True), height - 1
            while self.put_hostile(RUSHER, height, block, "?leap=true") in (0, 503) and self.now() < begins(HEIGHTS):
                time.sleep(0.1)

    def publish(self):
        spawn(self.rush)
        for height in range(1, HEIGHTS + 1):
            self.wait_for(begins(height) - 0.3)
            self.position.value, self.newest.value = height - 1, height
            if owner(height) in HONEST:
                spawn(self.propose, height)
            elif owner(height) == TWIN:
                spawn(self.equivocate, height)
        self.wait_for(begins(HEIGHTS + 1))
        self.position.value = HEIGHTS
        self.end = self.now() + 10
