"""Under load, one node after another is stopped and comes back as a newer binary, on the disk that it had."""

import signal

from programme import MIB, Programme

PRODUCER, BLOCKS = 0, 32
ORDER = [1, 2, 3, 4, 5, 6, PRODUCER, 7, 8, 9, 10, 11]


class Upgrade(Programme):
    nodes, honest = 12, range(12)

    def __init__(self, bed, journal, newer):
        super().__init__(bed, journal)
        self.newer = newer

    def upgrade(self, node):
        self.bed.kill(node, signal.SIGTERM)
        self.bed.binary = self.newer
        self.come_back(node, "intact")

    def plan_faults(self):
        self.at(-0.1, self.phase, "upgrade")
        self.at(5.9, self.settled)
        for turn, node in enumerate(ORDER):
            self.at(6.3 + 4.1 * turn, self.upgrade, node)

    def publish(self):
        for height in range(1, BLOCKS + 1):
            block = self.make(height, 8 * MIB)
            self.wait_for(2 * (height - 1))
            self.newest.value = height
            self.put_until_answered(PRODUCER, height, block, why="publish", timed=True)
        self.end = self.now() + 8
