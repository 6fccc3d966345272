"""Several producers race for the same heights with different bytes, under random faults. SEED in the environment repeats a draw."""

import os
import random
import signal
import threading
import time

from client import spawn
from operating import Operated


class Duel(Operated):
    """Any of three producers may sign any height. Two nodes lose their disks, which is as many as the witnesses allow for.

    Nodes are paused, killed, stopped, reloaded and cut off. Readers ask for what they have seen delivered, and for the winners by hash.
    `CONTROL=1` has one producer bid for each height.
    """

    nodes, honest, first_loss, is_keen = 10, range(10), 0.1, True
    layout = {"producers": 3, "turn": None, "trusted": True}
    HEIGHTS, INTERVAL, FORGETFUL = 120, 0.6, (0, 9)

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        seed = int(os.environ.get("SEED") or random.randrange(1 << 30))
        journal.note("draw", seed=seed)
        self.dice, self.is_over, self.away, self.winners = random.Random(seed), threading.Event(), set(), []

    def bid(self, node, height, block, hash, delay):
        """Puts the same bytes for 12 s at most, until they have won or lost."""
        time.sleep(delay)
        until = time.time() + 12
        while (status := self.clients[node].put(height, block, why="publish", timed=False)) in (0, 503) and time.time() < until:
            time.sleep(0.3)
        self.winners += [(height, hash)] * (status in (200, 201))

    def contest(self, dice):
        bids = []
        for height in range(1, self.HEIGHTS + 1):
            bidders = dice.sample(range(self.layout["producers"]), dice.choice([1, 2, 2, self.layout["producers"]]))
            for node in bidders[:1] if os.environ.get("CONTROL") else bidders:
                block = self.make(height, dice.choice([40, 5000, 200_000]))
                bids.append(spawn(self.bid, node, height, block, self.hashes[height], dice.choice([0, 0, 0.05, 0.2])))
            self.newest.value = height
            time.sleep(self.INTERVAL)
        self.is_over.set()
        for bid in bids:
            bid.join()

    def partition(self, dice):
        while not self.is_over.wait(dice.uniform(3, 8)):
            self.cut(dice.sample(self.honest, dice.randint(1, self.nodes // 2)), one_way=dice.random() < 0.3)
            self.is_over.wait(dice.choice([0.5, 2, 4, 7]))
            self.cut()

    def read(self):
        if self.winners:
            spawn(random.choice(self.clients).get, *random.choice(self.winners[-5:]))
            for client in random.sample(self.clients, 3):
                spawn(lambda client=client: client.get(random.randint(1, self.newest.value), why="old"))

    def strike(self, node, kind, seconds):
        if kind == "reload":
            self.bed.processes[node].send_signal(signal.SIGHUP)
        elif kind == "pause":
            self.bed.pause(node)
            time.sleep(seconds)
            self.bed.resume(node)
        else:
            self.bed.kill(node, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
            time.sleep(seconds)
            self.start([node], "intact" if kind == "stop" else kind)
        time.sleep(2.5)
        self.away.remove(node)

    def tell(self):
        self.phase("duels")
        self.every(0.15, self.read)
        threads = [spawn(work, random.Random(self.dice.random())) for work in (self.contest, self.partition)]
        while not self.is_over.wait(self.dice.uniform(0.5, 2)):
            node = self.dice.choice([*self.honest, *self.FORGETFUL])
            kind = self.dice.choice(["pause", "intact", "torn", "stop", "reload"] + ["empty"] * 3 * (node in self.FORGETFUL))
            seconds = self.dice.choice([0, 0.3, 1, 3])
            if node not in self.away and len(self.away) < (self.nodes + 1) // 4:
                self.away.add(node)
                threads.append(spawn(self.strike, node, kind, seconds))
        for thread in threads:
            thread.join()
        self.phase("afterwards")
        time.sleep(15)
        for thread in [spawn(lambda client=client: [client.get(*winner, why="winner") for winner in set(self.winners)]) for client in self.clients]:
            thread.join()


class Scuffle(Duel):
    """The same among four members, of which two produce. No disk is lost, since three witnesses allow for no fault."""

    nodes, honest, FORGETFUL = 4, range(4), ()
    layout = Duel.layout | {"producers": 2}
