"""Four producers take turns until the watermark moves, and a node restarts with nobody in reach but two liars.

The liars claim a far position, and one of them signs a window of headers below it. The node's client gives no position meanwhile.
"""

import multiprocessing

from client import spawn
from programme import Programme

PRODUCERS, HEIGHTS, SLOT = 4, 320, 0.25
VICTIM, ERASERS = 9, [3, 11]
BESIEGED_AT, BESIEGED_S = 46, 24


class Erasers(Programme):
    nodes, honest, hostile = 12, [node for node in range(12) if node not in ERASERS], ERASERS
    lab_peers = {node: ["--kind", "eraser", f"--target={VICTIM}"] for node in ERASERS}
    layout, warm_up = {"producers": PRODUCERS}, 15

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.position = multiprocessing.Value("q", 0, lock=False)
        for client in self.clients:
            client.position = self.position
        self.clients[VICTIM].gives_position = multiprocessing.Value("b", True, lock=False)

    def besiege(self, is_besieged):
        self.clients[VICTIM].gives_position.value = not is_besieged
        self.bed.loss(0.3, (VICTIM, *ERASERS) * is_besieged)

    def read_back(self):
        for height in range(1, self.newest.value + 1):
            self.clients[VICTIM].get(height, why="besieged")

    def plan_faults(self):
        self.at(-0.1, self.phase, "erasers")
        self.at(5.9, self.settled)
        self.at(BESIEGED_AT, self.besiege, True)
        self.at(BESIEGED_AT + 0.5, self.restart, VICTIM, 1)
        self.at(BESIEGED_AT + BESIEGED_S - 3, spawn, self.read_back)
        self.at(BESIEGED_AT + BESIEGED_S, self.besiege, False)

    def propose(self, node, height, block):
        self.put_until_answered(node, height, block, why="publish", timed=True)

    def publish(self):
        """The hostile producer's turns stay empty."""
        for height in range(1, HEIGHTS + 1):
            self.wait_for(SLOT * (height - 1))
            self.position.value, self.newest.value = height - 1, height
            if (owner := (height - 1) % PRODUCERS) in self.honest:
                spawn(self.propose, owner, height, self.make(height, 200_000))
        self.position.value = HEIGHTS
        self.end = self.now() + 15
