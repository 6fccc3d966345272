"""The clients of `offices.py`. They write down what they send and get back, and judge nothing."""

import json
import os
import random
import threading
import time
from multiprocessing.sharedctypes import Synchronized

from blake3 import blake3
from client import Client, spawn
from testbed import die_with_parent

INTERVAL_S, PATIENCE_S = 0.33, 12
SIZES = [1, 900, 5000, 5000, 60_000, 60_000, 300_000, 1_200_000]


def watch(client: Client, newest: "Synchronized[int]") -> None:
    """Follows one node, reads what it delivers, asks for what it lacks, and asks whether it is ready."""
    die_with_parent()
    spawn(client.follow)
    spawn(client.fetch)
    # A node that is cut off takes 3 s to answer, so one asker would miss most moments.
    for _ in range(3):
        spawn(client.probe, newest)
    while True:
        began = time.time()
        status, body = client.ask("GET", "/readyz")
        if status == 200:
            client.note("ready", began=began, seq=json.loads(client.ask("GET", "/v1/status")[1] or "{}").get("seq"))
        elif status:
            client.note("unready", why=json.loads(body).get("message"))
        time.sleep(0.1 if status == 200 else 0.05)


class Contest:
    """At each height some of the producers are put different bytes, which each repeats until it has won or lost."""

    def __init__(self, clients: list[Client], producers: tuple[int, ...], newest: "Synchronized[int]", seed: float) -> None:
        self.clients, self.producers, self.newest, self.dice = clients, producers, newest, random.Random(seed)
        self.winners: dict[int, str] = {}
        self.last_win = dict.fromkeys(producers, 0.0)
        self.is_held = threading.Event()
        self.threads: list[threading.Thread] = []

    def highest(self) -> int:
        return self.clients[0].height_at(self.newest.value)

    def go(self) -> None:
        self.is_held.clear()
        self.threads = [spawn(self.run)]

    def hold(self) -> None:
        """Returns once no put is under way."""
        self.is_held.set()
        while self.threads:
            self.threads.pop(0).join()

    def run(self) -> None:
        dice = self.dice
        while not self.is_held.wait(INTERVAL_S):
            self.newest.value += 1
            for node in dice.sample(self.producers, min(dice.choice([1, 1, 2, 3]), len(self.producers))):
                block = os.urandom(dice.choice(SIZES))
                self.threads.append(spawn(self.bid, node, self.highest(), block, dice.choice([0, 0, 0.05, 0.2])))
            if recent := sorted(self.winners.copy().items())[-12:]:
                spawn(dice.choice(self.clients).get, *dice.choice(recent))

    def bid(self, node: int, height: int, block: bytes, delay_s: float) -> None:
        time.sleep(delay_s)
        began = time.time()
        while (status := self.clients[node].put(height, block)) in (0, 503):
            if time.time() > began + PATIENCE_S or self.is_held.wait(0.3):
                return
        if status in (200, 201):
            self.winners[height] = blake3(block).hexdigest()
            self.last_win[node] = max(self.last_win[node], began)
