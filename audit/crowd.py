#!/usr/bin/env python3
"""A hundred real nodes, so that witnesses are drawn by lot. Two producers race, under loss, partitions, kills and lost disks.

    python3 audit/crowd.py BINARY crowd

It is played like the stories of hosts.py, and judges no times. SEED repeats a draw, NODES sets another size, and RECORD=FILE keeps the record.
LIE=NAME plants a lie in the record, which the check of that name must find.
"""

import http.client
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

from client import BROKEN, spawn
from hosts import PORT, Net, case, main, until

HEIGHTS, INTERVAL, PRODUCERS, LOST_DISKS, STALE_AFTER = 60, 1.5, (0, 1), 12, 5
LOSS = "add table ip loss; add chain ip loss in { type filter hook input priority 0; }; add rule ip loss in ip protocol udp numgen random mod 100 < 10 drop"


class Crowd:
    """There are fewer than 64 blocks, so a ready node owes them all."""

    def __init__(self, nodes, seed):
        self.net, self.dice, self.nodes = Net(nodes, len(PRODUCERS)), random.Random(seed), range(nodes)
        self.net.head = 'positions = "trusted"\n' + self.net.head
        self.net.roster(self.net.members)
        self.record, self.winners, self.newest, self.is_over = [], [], 1, False
        self.disks, self.returned = Counter(), list(self.nodes)

    def ask(self, why, node, method, path, body=None, **facts):
        began, disk, connection = time.time(), self.disks[node], http.client.HTTPConnection(self.net.host(node), PORT, timeout=15)
        try:
            connection.request(method, path, body)
            answer = connection.getresponse()
            status, got = answer.status, answer.read()
        except BROKEN:
            status, got = 0, b""
        connection.close()
        self.record.append({"why": why, "node": node, "disk": disk, "began": began, "t": time.time(), "status": status, "got": blake3(got).hexdigest(),
                            "error": json.loads(got).get("error") if status >= 400 else None, **facts})
        if status == 503 and b'"outdated"' in got and disk:
            self.net.call(node, "PUT", "/v1/highest-signed", '{"height": 0}')
        return status

    def bid(self, node, height, block):
        hash, end = blake3(block).hexdigest(), time.time() + 25
        while (status := self.ask("put", node, "PUT", f"/v1/blocks/{height}", block, height=height, hash=hash)) in (0, 503) and time.time() < end:
            time.sleep(0.3)
        self.winners += [(height, hash)] * (status in (200, 201))

    def contest(self, dice):
        bids = []
        for self.newest in range(1, HEIGHTS + 1):
            bids += [spawn(self.bid, node, self.newest, dice.randbytes(dice.choice([40, 5000, 30_000])))
                     for node in dice.sample(PRODUCERS, dice.choice([1, 1, 2]))]
            time.sleep(INTERVAL)
        self.is_over = True
        for bid in bids:
            bid.join()

    def read(self):
        """Asks most of the nodes that have just been cut off or come back."""
        while not self.is_over:
            node, height = random.choice(self.returned[-random.choice([3, 30, 1000]):]), max(1, self.newest - random.randrange(8))
            self.ask("ready", node, "GET", "/readyz")
            self.ask("get", node, "GET", f"/v1/blocks/{height}", height=height)
            if self.winners and random.random() < 0.1:
                height, hash = random.choice(self.winners[-5:])
                self.ask("get", node, "GET", f"/v1/blocks/{height}?hash={hash}", height=height, hash=hash)
            time.sleep(0.1)

    def restart(self, nodes, wipe):
        for node in nodes:
            self.net.stop(node, wipe)
            self.disks[node] += wipe
        self.returned += nodes
        self.net.start(nodes)

    def strike(self):
        relays, dice = list(self.nodes[len(PRODUCERS):]), self.dice
        forgetful = dice.sample(relays, LOST_DISKS)
        for turn, share in enumerate([0.15, 0.5, 0.3]):
            time.sleep(6)
            self.returned += (island := [PRODUCERS[turn % 2], *dice.sample(relays, round(share * len(self.nodes)) - 1)])
            self.net.cut(island)
            time.sleep(7)
            self.restart(forgetful[turn::3], wipe=True)
            time.sleep(4)
            self.net.heal()
            frozen = dice.sample(relays, 8)
            for how in signal.SIGSTOP, signal.SIGCONT:
                for node in frozen:
                    self.net.running[node].send_signal(how)
                time.sleep(3)
                self.returned += frozen
            self.restart([PRODUCERS[turn % 2]], wipe=turn == 1)
            self.restart(dice.sample(relays, 10), wipe=False)

    def play(self):
        self.net.start(self.nodes)
        assert until(120, lambda: all(map(self.net.is_ready, self.nodes)))
        subprocess.run(["nft", LOSS], check=True)
        threads = [spawn(self.contest, random.Random(self.dice.random()))] + [spawn(self.read) for _ in range(16)]
        self.strike()
        for thread in threads:
            thread.join()
        until(60, lambda: all(map(self.net.is_ready, self.nodes)))

        def sweep(node):
            self.ask("last", node, "GET", "/readyz")
            self.record += [{"why": "event", "node": node, "disk": self.disks[node], "kind": kind, **data} for kind, data in self.net.events(node)]
            for height, hash in set(self.winners):
                self.ask("last", node, "GET", f"/v1/blocks/{height}?hash={hash}", height=height, hash=hash)
        with ThreadPoolExecutor(25) as pool:
            list(pool.map(sweep, self.nodes))
        self.record += [{"why": "crash", "node": node} for node, process in self.net.running.items() if process.poll() is not None]


def judge(record):
    """The breaches by check."""
    of, wrong, confirmed, made = defaultdict(list), defaultdict(list), {}, defaultdict(set)
    for line in record:
        of[line["why"]].append(line)
    for put in sorted(of["put"], key=lambda put: put["t"]):
        made[put["height"]].add(put["hash"])
        if put["status"] in (200, 201) and confirmed.setdefault(put["height"], put)["hash"] != put["hash"]:
            wrong["one_winner"].append(put)
    since = lambda height: confirmed.get(height, {"t": math.inf})["t"]
    gets = of["get"] + [last for last in of["last"] if "height" in last]
    wrong["right_bytes"] = [get for get in gets if get["status"] == 200 and (get["got"] not in made[get["height"]] or get["got"] != get.get("hash", get["got"]))]
    wrong["never_denied"] = [get for get in gets if get["status"] == 410 or get["status"] == 404 and since(get["height"]) < get["began"]]
    readies = defaultdict(list)
    for ready in of["ready"]:
        readies[ready["node"], ready["disk"]] += [ready] * (ready["status"] == 200)
    wrong["up_to_date"] = [get for get in of["get"] if get["status"] >= 400 and "hash" not in get and any(
        since(get["height"]) + STALE_AFTER < ready["began"] and ready["t"] < get["began"] for ready in readies[get["node"], get["disk"]])]
    wrong["everywhere"] = [last for last in of["last"] if last["status"] != 200]
    delivered = Counter((event["node"], event["height"], event["hash"]) for event in of["event"] if event["kind"] == "delivered")
    wrong["once"] = [block for block, times in delivered.items() if times > 1] + [event for event in of["event"] if event["kind"] == "gap"]
    heights = {(node, height) for node, height, _ in delivered}
    wrong["catch_up"] = [(node, height) for node in {last["node"] for last in of["last"]} for height in confirmed if (node, height) not in heights]
    wrong["survived"] = of["crash"]
    wrong["confirms"] = ["under a quarter of the heights were confirmed"] * (len(confirmed) < HEIGHTS / 4)
    print(f"{len(confirmed)} of {len(made)} heights confirmed, {sum(len(made[height]) > 1 for height in confirmed)} of them contested; {len(delivered)} deliveries")
    for why in "put", "get", "ready", "last":
        print(f"{why}: {dict(Counter((line['status'], line['error']) for line in of[why]))}")
    return {name: lines for name, lines in wrong.items() if lines}


def lie(name, record):
    first = lambda **facts: next(line for line in record if facts.items() <= line.items())
    put, ready = first(why="put", status=201), [line for line in record if line["why"] == "ready" and line["status"] == 200][-1]
    get = {**ready, "why": "get", "height": put["height"], "began": ready["t"] + 1}
    event = first(why="event", kind="delivered", height=put["height"])
    return {"one_winner": record + [put | {"hash": "other"}], "right_bytes": record + [get], "never_denied": record + [get | {"status": 404}],
            "up_to_date": record + [get | {"status": 503}], "everywhere": record + [first(why="last") | {"status": 503}], "once": record + [event],
            "catch_up": [line for line in record if line["why"] != "event" or line["node"] != event["node"]]}[name]


@case
def crowd():
    print(f"seed {(seed := int(os.environ.get('SEED') or random.randrange(1 << 30)))}")
    story = Crowd(int(os.environ.get("NODES", 100)), seed)
    story.play()
    with open(os.environ.get("RECORD", os.devnull), "w") as file:
        file.writelines(json.dumps(line) + "\n" for line in story.record)
    wrong = judge(lie(os.environ["LIE"], story.record) if "LIE" in os.environ else story.record)
    for name, lines in wrong.items():
        print(f"{name} objects {len(lines)} times, first to {lines[:3]}")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
