"""One producer, and everything that can go wrong with processes, disks and links."""

import json
import random
import time

from client import spawn
from programme import MIB, Programme

NODES, PRODUCER, HONEST, UNPROMPTED = 16, 0, range(13), 12
# Small blocks first, so that the nodes' 128 heights overflow within the run. Heights 61 and 62 are skipped.
SMALL = [1, 2, 31, 32, 1322, 1323, 1324, 42335, 42336, 42337, MIB] + [random.randrange(1, 99999) for _ in range(48)]
FIRST, BLOCKS, INTERVAL = 63, 74, 2
WARM_UP = 22
POISONER = 14
HOSTILE = {13: ["--kind", f"polluter@{FIRST + 9}", "--target=0"], POISONER: ["--kind", "poisoner", "--target=12"]}
OBSERVER = {15: ["--kind", "observer"]}
# The seconds of the blocks whose confirmation the producer dies at, its disk afterwards, and whether it gets the bytes again.
PRODUCER_DEATHS = {48: ("intact", False), 76: ("old", False), 96: ("empty", True)}
# The seconds of the blocks just before which the producer's busiest neighbours die, and how many do.
ROOT_DEATHS = {106: 3, 140: 4}


class Faults(Programme):
    nodes, honest, hostile, lab_peers, warm_up = NODES, HONEST, list(HOSTILE), HOSTILE | OBSERVER, WARM_UP
    unprompted, first_loss = [UNPROMPTED], 0.2

    def confirm(self, height, block, why="publish", then=lambda: None):
        """Puts a block until it is confirmed, and looks at everyone's disk at that moment."""
        def look():
            holders = self.bed.holders(height, len(block))
            then()
            return {"holders": holders}
        return self.put_until_answered(PRODUCER, height, block, on_success=look, why=why, timed=FIRST <= height and len(block) == 8 * MIB)

    def next_block(self, second, size=8 * MIB):
        """Makes the next height's block, and returns it when its time has come."""
        height = self.newest.value + 1 if self.newest.value != len(SMALL) + 1 else FIRST
        block = self.make(height, size)
        time.sleep(max(0, self.zero + second - time.time()))
        self.newest.value = height
        return height, block

    def try_rivals(self, height):
        for old in height, height - 1:
            self.put_until_answered(PRODUCER, old, b"a rival", why="rival")

    def die_once_confirmed(self, height, block, disk, again=False):
        self.confirm(height, block, then=lambda: self.restart(PRODUCER, 1, disk))
        self.try_rivals(height)
        if again:
            self.confirm(height, block, why="again")

    def die_in_mid_block(self, height, block, disk, again=False):
        self.bed.unfinished.add(height)
        enough = self.bed.sent_by(PRODUCER) + len(block) // 3
        put = spawn(lambda: self.clients[PRODUCER].put(height, block, why="publish", timed=False, survives=disk == "intact"))
        while put.is_alive() and self.bed.sent_by(PRODUCER) < enough:
            time.sleep(0.002)
        self.restart(PRODUCER, 1, disk)
        self.try_rivals(height)
        if again:
            self.confirm(height, block, why="again")

    def lose_roots(self, height, block, count, sent_before):
        """Kills the nodes to which the producer sent most of the last block, and publishes at once."""
        sent = [now - before for now, before in zip(self.bed.sent(PRODUCER), sent_before)]
        roots = sorted(set(HONEST) - {PRODUCER, UNPROMPTED}, key=lambda node: -sent[node])[:count]
        others = [client for client in self.clients[1:] if client.node not in roots]
        count_restored = lambda: [client.count_restored(around=height) for client in others]
        count_restored()
        self.journal.note("roots", height=height, nodes=roots, share=sum(sent[node] for node in roots) / sum(sent))
        for killing in [spawn(self.restart, node, 3) for node in roots]:
            killing.join()
        self.timeline.enter(1.7, 0, spawn, (count_restored,))
        self.confirm(height, block)

    def publish_alone(self, height, block):
        self.bed.loss(0.3, (PRODUCER,))
        self.clients[PRODUCER].put(height, block, why="publish", timed=False, alone=True)
        self.clients[PRODUCER].put(height, b"a rival", why="rival")
        self.bed.loss(0.3)
        self.confirm(height, block, why="again")

    def publish(self):
        """Publishes in order, as a validator would. After a crash it tries to get a second block signed."""
        for size in [*SMALL, 16 * MIB]:
            self.confirm(*self.next_block(-WARM_UP + 5, size))
        sent = []
        for second in range(0, BLOCKS * INTERVAL, INTERVAL):
            height, block = self.next_block(second)
            sent.append(self.bed.sent(PRODUCER))
            if second in PRODUCER_DEATHS:
                self.die_once_confirmed(height, block, *PRODUCER_DEATHS[second])
            elif second in ROOT_DEATHS:
                self.lose_roots(height, block, ROOT_DEATHS[second], sent[-2])
            else:
                self.confirm(height, block)
        time.sleep(1)
        self.try_api()
        self.bed.keep_lab_peers_from(PRODUCER)
        for ordeal, *how in [(self.publish_alone,), (self.die_in_mid_block, "intact"), (self.die_once_confirmed, "empty"),
                             (self.die_in_mid_block, "empty", True), (self.die_in_mid_block, "empty")]:
            ordeal(*self.next_block(second + INTERVAL), *how)
            # Ordinary blocks follow, of which the last is owed on time again.
            second = self.now() - 1
            for _ in range(3):
                second += INTERVAL
                self.confirm(*self.next_block(second))
        self.plan_end(self.now() + 1.5)

    def try_api(self):
        producer, relay = self.clients[:2]
        last, block = self.next_block(0, 1000)
        put = lambda client, height, body: client.ask("PUT", f"/v1/blocks/{height}", body)
        for name, expected, (status, body) in [
            ("new block", 201, (self.confirm(last, block), b"")),
            ("same bytes", 200, put(producer, last, block)),
            ("other bytes", 409, put(producer, last, b"other")),
            ("below the window", 410, put(producer, 1, b"other")),
            ("not a producer", 403, put(relay, 999, block)),
            ("empty", 400, put(producer, 999, b"")),
            ("height 0", 400, put(producer, 0, block)),
            ("too large", 413, put(producer, 999, bytes(16 * MIB + 1))),
            ("unknown height", 404, self.clients[8].ask("GET", "/v1/blocks/999")),
            ("bad cursor", 400, relay.ask("GET", "/v1/deliveries?after=x")),
            ("foreign cursor", 410, relay.ask("GET", "/v1/deliveries?after=3-0123456789abcdef")),
            ("livez", 200, relay.ask("GET", "/livez")),
            ("metrics", 200, relay.ask("GET", "/metrics")),
        ]:
            self.journal.note("api", name=name, expected=expected, status=status,
                              answer=json.loads(body) if status >= 400 else {})

    def plan_faults(self):
        at, bed = self.at, self.bed
        at(-0.1, self.phase, "calm")
        at(5.9, self.settled)
        at(15.8, self.phase, "faults")
        at(15.9, bed.loss, 0.3)
        at(20, bed.forge, 0.01)
        at(21.9, self.settled)
        at(22.4, bed.back_up, 3)
        at(24.3, self.restart, 1, 3)
        at(24.5, self.restart, 2, 0)
        at(30.3, bed.pause, 4)
        at(37.1, bed.resume, 4)
        at(36.4, self.restart, 3, 2, "old")
        at(42.4, self.restart, 5, 2, "damaged")
        at(42.6, self.restart, 6, 1, "torn")
        at(58.3, bed.loss, 0.3, (7, 8, 9))
        at(66.5, bed.back_up, PRODUCER)
        at(68.3, bed.loss, 0.3)
        at(86.3, bed.loss, 0.3, (10,), True)
        at(92.3, bed.loss, 0.3)
        at(110.25, bed.pause, PRODUCER)
        at(113, bed.resume, PRODUCER)
        for second in range(116, 128, 2):  # Around the moment of delivery.
            at(second + random.uniform(0.5, 0.9), self.restart, 11, 0)
        at(129, self.restart, UNPROMPTED, 1, "empty")
        for block in range(BLOCKS + 1):
            at(block * INTERVAL - 0.05, bed.traffic)

    def plan_end(self, second):
        self.at(second, self.bed.kill, PRODUCER)
        self.at(second + 0.1, self.restart, 1, 0, "empty")
        self.at(second + 0.2, self.restart, 2, 0, "damaged")
        self.end = second + 60.5
