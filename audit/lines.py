"""Lines that are slow, policed, shared and overloaded, and cores that are too few. Nodes are told none of it."""

from client import spawn
from programme import MIB, Programme

PRODUCER, SLOW_NODE = 0, 7
OVERLOAD_S, DRAIN_S = 30, 14


class Lines(Programme):
    nodes, honest, first_loss = 12, range(12), 0.05

    def plan_faults(self):
        pass

    def offer(self, seconds, interval, put):
        """Offers blocks by the clock, whatever has become of the earlier ones."""
        for count in range(round(seconds / interval)):
            height = self.newest.value + 1
            block = self.make(height, 8 * MIB)
            self.wait_for(self.second + count * interval - 0.05)
            if count * interval <= 6 < (count + 1) * interval:
                self.settled()
            self.wait_for(self.second + count * interval)
            self.newest.value = height
            spawn(put, height, block)
        self.second += seconds
        self.wait_for(self.second - 0.3)

    def at_ease(self, name, seconds, outside=()):
        self.phase(name)
        self.offer(seconds, 2, lambda height, block: self.put_until_answered(
            PRODUCER, height, block, why="publish", timed=True, outside=outside))

    def overload(self, name, interval, **limit):
        """A block that is refused is dropped, as by a chain that skips the height."""
        self.phase(name, seconds=OVERLOAD_S, **limit)
        self.offer(OVERLOAD_S, interval, lambda height, block: self.clients[PRODUCER].put(height, block, why="offer", timed=False))
        self.second += DRAIN_S
        self.wait_for(self.second - 0.3)

    def publish(self):
        bed, self.second = self.bed, 0
        self.wait_for(-0.3)
        self.at_ease("calm", 16)
        bed.throttle(60, [SLOW_NODE])
        self.at_ease("slow node", 20, outside=[SLOW_NODE])
        bed.throttle(200, policer_kb=128)
        bed.loss(0.3)
        self.at_ease("policers", 20)
        bed.throttle(1000)
        bed.loss(0.01)
        bed.share_path(300)
        self.at_ease("shared path", 20)
        bed.share_path(0)
        bed.loss(0.05)
        bed.confine(1)
        self.overload("short of cores", 0.75, cores=1)
        bed.confine(0)
        bed.throttle(100)
        self.overload("short of lines", 0.4, mbit=100)
        bed.throttle(300)
        bed.loss(0.3)
        self.at_ease("afterwards", 16)
        self.end = self.second + 6
