"""Storms with partitions too, among sentries and followers, while clients ask by hash. SEED in the environment repeats a draw."""

import random
import time

from client import spawn
from operating import Operated
from storms import Storm, Turns


class Tempest(Storm, Operated):
    """The producer and one more member are hidden. One follower pins two members, and another pins it and a member."""

    layout = Operated.layout
    nodes, honest, first_loss, SECONDS, pause, is_keen = 12, range(12), 0.1, 80, 0.15, True
    HIDDEN, FOLLOWERS = {0: (1, 2), 9: (5, 6)}, {10: (3, 4), 11: (10, 7)}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        for node in self.HIDDEN:
            self.strip(node, "address")
        self.write_roster(*self.FOLLOWERS)
        for node, pins in (self.HIDDEN | self.FOLLOWERS).items():
            for peer in pins:
                self.pin(node, peer)

    def height_at(self, count):
        return count

    def partition(self):
        dice = random.Random(self.dice.random())
        while self.now() < self.SECONDS - 10:
            time.sleep(dice.uniform(2, 8))
            self.cut(dice.sample(self.honest, dice.randint(1, 6)), one_way=dice.random() < 0.3)
            time.sleep(dice.choice([0.5, 2, 4, 7]))
            self.cut()

    def ask(self):
        while not self.is_over.wait(0.2):
            if self.confirmed:
                height = random.choice(self.confirmed[-5:])[0]
                spawn(self.clients[random.choice(self.honest)].get, height, self.hashes[height])

    def tell(self):
        for work in self.partition, self.ask:
            spawn(work)
        super().tell()


class TempestTurns(Tempest, Turns):
    """Four producers under a position, the first of them hidden. The followers are given none."""

    layout, producers = Turns.layout, Turns.producers

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        for node in self.FOLLOWERS:
            self.clients[node].position = None
