"""Full blocks at the edges of what is promised. No node is hostile."""

import math
import os
import random
import time

from client import spawn
from programme import MIB
from story import PRODUCER, Story
from testbed import DELAY, DELAY_MS, LOSS


class Strain(Story):
    warm_up, is_keen = 30, False


class Backlog(Strain):
    """The producer is paused, cut off and killed while its client goes on by the clock."""

    step = Story.confirm

    def tell(self):
        bed = self.bed
        self.flow(8 * MIB, 2, self.step, timed=True)
        time.sleep(6)
        self.settled()
        time.sleep(2.3)
        for name, seconds, begin, end in [
            ("paused", 8, lambda: bed.pause(PRODUCER), lambda: bed.resume(PRODUCER)),
            ("paused", 14, lambda: bed.pause(PRODUCER), lambda: bed.resume(PRODUCER)),
            ("cut off", 10, lambda: self.cut([PRODUCER]), self.cut),
            ("down", 6, lambda: self.kill([PRODUCER]), lambda: self.start([PRODUCER])),
        ]:
            self.phase(f"{name} for {seconds} s")
            begin()
            time.sleep(seconds)
            end()
            time.sleep(22)
        self.stop_flow()
        time.sleep(3)


class Rush(Backlog):
    """The same, but the client waits only until a block is signed, and not for its 201. So it puts its backlog at once."""

    step = Story.sign


class Blackout(Strain):
    """The whole mesh is killed in mid-block and restarted at once, twice, and then paused."""

    def tell(self):
        self.flow(8 * MIB, 2, timed=True)
        time.sleep(8.35)
        for wiped in (), (PRODUCER, 5, 6):
            self.phase(f"all restart, {len(wiped)} empty")
            self.kill(self.honest)
            time.sleep(1)
            self.start([node for node in self.honest if node not in wiped])
            self.start(wiped, "empty")
            time.sleep(22.9)
        self.phase("all paused")
        for act, seconds in (self.bed.pause, 8), (self.bed.resume, 20):
            for node in self.honest:
                act(node)
            time.sleep(seconds)
        self.stop_flow()
        time.sleep(3)


class Lifeboat(Strain):
    """Lines have 200 Mbit/s. The producer is down, one node holds the 64 blocks, and all others come back empty."""

    nodes, honest, warm_up = 10, range(10), 8

    def tell(self):
        self.fill(64, 8 * MIB)
        time.sleep(3)
        self.bed.throttle(200)
        self.phase("one holder")
        self.kill([PRODUCER, *(wiped := range(2, self.nodes))])
        self.start(wiped, "empty")
        time.sleep(5)
        self.settled()
        for back in 60, 50, 40:
            self.ask_by_hash([random.choice(wiped)], back=back)
            time.sleep(6)
        for _ in range(130):
            if all(len(list(self.bed.data(node).glob("blocks/*"))) >= 64 for node in wiped):
                break
            time.sleep(1)
        time.sleep(10)


class Stragglers(Strain):
    """Lines have 200 Mbit/s and blocks go on. One node comes back empty, and then half of them."""

    nodes, honest, warm_up = 10, range(10), 8

    def tell(self):
        self.fill(60, 8 * MIB)
        self.bed.throttle(200)
        time.sleep(2)
        self.flow(8 * MIB, 2)
        time.sleep(7.9)
        self.flow(8 * MIB, 2, timed=True)
        for wiped in (3,), (1, 2, 4, 7, 8):
            self.phase(f"{len(wiped)} empty")
            self.settled()
            self.kill(wiped)
            self.start(wiped, "empty")
            for back in 60, 50, 40, 30:
                self.ask_by_hash(wiped[:1], back=back)
                time.sleep(6.3)
            time.sleep(38)
        self.stop_flow()
        time.sleep(50)


class Slow(Strain):
    """One node has 20 Mbit/s: first with blocks that its line can carry, then with far more, and then it is mended."""

    SLOW_NODE, first_loss = 7, 0.05

    def tell(self):
        slow = [self.SLOW_NODE]
        self.bed.throttle(20, slow)
        self.phase("slow line, a block in 6 s")
        self.flow(8 * MIB, 6, timed=True, outside=slow)
        time.sleep(18)
        self.settled()
        time.sleep(11)
        self.stop_flow()
        time.sleep(6)
        self.phase("slow line, a block a second")
        self.flow(8 * MIB, 1, outside=slow)
        time.sleep(3)
        self.settled()
        time.sleep(8.5)
        self.stop_flow()
        for back in 12, 6:
            self.ask_by_hash(slow, back=min(back, len(self.confirmed)))
            time.sleep(7)
        time.sleep(40)
        self.phase("slow line, a block in 2 s")
        self.flow(8 * MIB, 2, timed=True, outside=slow)
        time.sleep(6)
        self.settled()
        time.sleep(55)
        self.bed.throttle(300, slow)
        self.phase("mended")
        time.sleep(6.8)
        self.flow(8 * MIB, 2, timed=True)
        time.sleep(13)
        self.stop_flow()
        time.sleep(8)


class Edges(Strain):
    """The corners of the envelope: 200 Mbit/s from the start, blocks of 1 MiB at 20 % loss, 30 %, and bursts of 150 ms."""

    first_loss = 0.2

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        bed.throttle(200)

    def steady(self, name, size, blocks, **facts):
        self.phase(name, **facts)
        self.flow(size, 2, timed=True)
        time.sleep(6)
        self.settled()
        time.sleep(2 * blocks - 6.2)
        self.stop_flow()
        time.sleep(0.1)

    def tell(self):
        self.steady("1 MiB at 20 %", MIB, 12, lean=True)
        self.steady("8 MiB at 20 %", 8 * MIB, 10, lean=True)
        self.bed.loss(0.3)
        self.steady("30 %", 8 * MIB, 16)
        bursts = spawn(self.burst, 32)
        self.steady("bursts", 8 * MIB, 16)
        bursts.join()
        time.sleep(3)

    def burst(self, seconds):
        """Each node's whole line is out for 150 ms in every 1.5 s. With 10 % besides, a link loses 27 %."""
        began, offsets = time.time(), [0.3 * random.randrange(5) for _ in self.honest]
        while (now := time.time() - began) < seconds:
            self.bed.black_out({node for node in self.honest if (now + offsets[node]) % 1.5 < 0.145}, 0.1)
            time.sleep(0.003)
        self.bed.black_out((), 0.1)


class Weather(Edges):
    """More of the envelope, on lines of 200 Mbit/s: bursts that lose most packets, delays that wander, and rare blocks."""

    warm_up = 15

    def amid(self, change, name, blocks, **facts):
        """`change` is given the time and an offset for each link, and sets the links."""
        offsets, end = [[random.random() for _ in self.honest] for _ in self.honest], time.time() + 2 * blocks

        def run():
            while (now := time.time()) < end:
                change(now, offsets)
                time.sleep(0.01)
        changing = spawn(run)
        self.steady(name, 8 * MIB, blocks, **facts)
        changing.join()
        self.bed.loss(0.2)

    def bursts(self, share, mean):
        period = 0.14 * share / mean
        return lambda now, offsets: self.bed.set(LOSS, lambda a, b: 1e6 * share * ((now + offsets[a][b] * period) % period < 0.14))

    def wander(self, now, offsets):
        self.bed.set(DELAY, lambda a, b: 1000 * (DELAY_MS[a % 4][b % 4] + 60 + 60 * math.sin(math.tau * (now / 3 + offsets[a][b]))))

    def tell(self):
        self.phase("1 MiB in 20 s", lean=True)
        for _ in range(2):
            put = spawn(lambda: self.confirm(*self.next_block(MIB), timed=True))
            time.sleep(20)
            put.join()
        self.amid(self.bursts(0.6, 0.2), "20 % in bursts of 60 %", 9, lean=True)
        self.amid(self.bursts(0.8, 0.3), "30 % in bursts of 80 %", 12)
        self.amid(self.wander, "delays wander by 120 ms", 9, lean=True)
        self.phase("afterwards")
        time.sleep(15)


class Wander(Weather):
    """Only the delays, on fresh nodes, and then steady ones again. With CONTROL=1 each stays at its longest."""

    warm_up = 10

    def tell(self):
        self.steady("steady delays", 8 * MIB, 4)
        delay = lambda more: self.bed.set(DELAY, lambda a, b: 1000 * (DELAY_MS[a % 4][b % 4] + more))
        self.amid((lambda *_: delay(120)) if os.environ.get("CONTROL") else self.wander, "delays wander by 120 ms", 10)
        delay(0)
        self.steady("steady again", 8 * MIB, 8)
        time.sleep(5)
