"""Stories in which nodes differ in their lists of witnesses, or in what they remember of pruned heights.

    python3 audit/lists.py BINARY CASE...

`CONTROL=1` leaves out the trigger that each names. The `roll_*` cases also print what a rolling change costs, and `LOSS=20` drops that
percentage of their datagrams.
"""

import collections
import http.client
import os
import re
import subprocess
import sys
import threading
import time

from hosts import CASES, PORT, Net, case, main, until
from polls import CONTROL, hidden, is_denied, producer, reload, witnesses


def listing(net, nodes):
    listed = lambda i, member: producer(member, witnesses(net, [n for n in nodes if n != i])) if nodes else member
    return [listed(i, member) if i < net.producers else member for i, member in enumerate(net.members)]


def missed(count, producers, lists, prepare=lambda net: None):
    """All start with the first list. Each later one is not given to the nodes that go with it."""
    net = Net(count, producers)
    prepare(net)
    net.roster(listing(net, lists[0])), net.form(range(count))
    if producers > 1:
        net.tell(range(count), 0)
    net.chain([1])
    for height, (nodes, without) in enumerate(lists[1:], 2):
        reload(net, listing(net, nodes), [i for i in range(count) if CONTROL or i not in without]), time.sleep(5)
        net.chain([height], producer=producers - 1)
    time.sleep(3)
    return net


def move_cut(net, nodes):
    """In one step, so that nothing crosses in between."""
    rules = "flush ruleset; table ip cut { chain in { type filter hook input priority 0; %s; }; }\n"
    island = "{ %s }" % ", ".join(map(net.host, nodes))
    drops = [f"ip protocol udp ip {one} {island} ip {other} != {island} drop" for one, other in (("saddr", "daddr"), ("daddr", "saddr"))]
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules % "; ".join(drops))


def denies(net, island, node):
    net.cut(island), net.chain([9]), time.sleep(7)
    return is_denied(net, node, 9, holder=0)


def confirms_past(net, island, nodes, members):
    """The island has too many of the witnesses in office, so the block waits for the heal. All then get the roster, and go on."""
    net.cut(island)
    during, was_ready = net.put(0, 9), [net.is_ready(i) for i in range(net.count) if i not in island]
    net.heal()
    after = until(30, lambda: net.put(0, 9) == 200)
    was_denied = any([is_denied(net, i, 9, holder=0) for i in nodes])
    net.roster(members)
    goes_on = until(60, lambda: all(map(net.is_ready, net.running)) and net.put(0, 10) in (200, 201))
    print(f"PUT gave {during} during the cut; confirmed after it: {after}; with one roster it goes on: {goes_on}")
    return during != 503 or any(was_ready) or not after or was_denied or not goes_on


def refound(net, above, beside=0):
    """The override, as docs/operating.md has it. Every running node gets the file."""
    net.cli("roster", "refound", "--roster", f"{net.dir}/net/roster.toml", "--above", str(above), "--api", f"{net.host(beside)}:{PORT}")
    net.head, *members = open(f"{net.dir}/net/roster.toml").read().split("[[member]]")
    net.roster(members)


def confirm_both(net):
    answers = net.put(0, 9, "one"), net.put(1, 9, "other")
    print(f"two blocks for one height got {answers}")
    return answers == (201, 201)


@case
def old_list():
    """Node 8 has missed the growth of the list."""
    return denies(missed(10, 1, [[1, 2, 4], ([1, 2, 4, 5, 6, 7, 9], [8])]), [1, 2, 3, 8], 8)


@case
def old_list_at_a_producer():
    """Producer 0 has missed it."""
    net = missed(9, 2, [[2, 3, 4], (range(2, 9), [0])])
    net.cut([0, 2, 3]), time.sleep(6)
    return confirm_both(net)


@case
def old_list_at_a_hidden_producer():
    """The same, but it is behind nodes 2 and 3."""
    def hide(net):
        net.members[0] = hidden(net.members[0])
        net.pin(0, 2), net.pin(0, 3)
    net = missed(9, 2, [[2, 3, 4], (range(2, 9), [0])], hide)
    net.cut([0, 2, 3]), time.sleep(8)
    return confirm_both(net)


@case
def reload_during_a_cut():
    """All but producer 0 get the longer list while it is cut off with two witnesses. It puts at once, or 6 s later as the control."""
    net = missed(9, 2, [[2, 3, 4]])
    net.cut([0, 2, 3]), reload(net, listing(net, range(2, 9)), range(1, 9)), time.sleep(6 if CONTROL else 0.2)
    return confirm_both(net)


@case
def cut_just_after_a_reload():
    """The same, but the cut follows the reload, at four moments between two polls of producer 0. The control waits 3 s."""
    broke = False
    for moment in 0, 0.5, 1, 1.5:
        net = missed(9, 2, [[2, 3, 4]])
        time.sleep(moment), reload(net, listing(net, range(2, 9)), [*range(2, 9), 1]), time.sleep(3 if CONTROL else 0.25), net.cut([0, 2, 3])
        broke |= confirm_both(net)
        net.heal(), [net.stop(i) for i in range(9)]
    return broke


@case
def old_list_at_two_witnesses():
    """Nodes 1 and 2 have missed the growth. Node 3 has not, and is on their island and on their list. So the old list stays in office."""
    net = missed(11, 1, [[1, 2, 3], (range(1, 10), [1, 2])])
    return confirms_past(net, [1, 2, 3], [1], listing(net, range(1, 10)))


@case
def three_lists():
    """Node 10 has missed two changes, and nodes 1 and 2 the second. Node 3 has the newest list."""
    net = missed(11, 1, [[1, 2, 4], (range(1, 6), [10]), (range(1, 10), [1, 2, 10])])
    return confirms_past(net, [1, 2, 3, 10], [10, 1], listing(net, range(1, 10)))


def lost_jury(producers):
    """Four of seven witnesses die. All get a list of the other three, which are then restarted. The control restarts the producer too."""
    net = missed(9, producers, [range(2, 9)])
    [net.stop(i) for i in range(5, 9)], net.roster(listing(net, [2, 3, 4])), time.sleep(3)
    before = net.put(0, 2)
    for i in [2, 3, 4, 0][:3 + CONTROL]:
        net.stop(i), net.start([i]), time.sleep(2)
    time.sleep(5)
    status, body = net.call(0, "PUT", "/v1/blocks/3", "block 3")
    print(f"PUT gave {before} after the reload, and {status} after the restarts: {body[:250]}; ready: {[net.is_ready(i) for i in range(5)]}")
    return net, before, status


def needs_refounding(net, *answers):
    """The dead may as well be cut off, so no restart brings a 201. Refounding does, and leaves the first block as it was."""
    net.stop(0), net.start([0]), time.sleep(7)
    answers += (net.put(0, 3),)
    refound(net, 3)
    goes_on = until(30, lambda: all(map(net.is_ready, net.running)) and net.put(0, 4) in (200, 201))
    answers += net.put(0, 1, "other"), net.get(1, 1)
    print(f"the answers were {answers}; after the refounding it goes on: {goes_on}")
    return answers != (503, 503, 503, 409, 200) or not goes_on


@case
def restarts_after_a_lost_jury():
    return needs_refounding(*lost_jury(1))


@case
def a_rival_after_a_lost_jury():
    return needs_refounding(*lost_jury(2))


@case
def reload_during_a_put():
    """The first list comes while a PUT waits for receipts. The control has it before."""
    net = missed(9, 1, [[]])
    give = lambda: reload(net, listing(net, [2, 3, 4, 5, 6]), range(9))
    if CONTROL:
        give()
    net.cut([0])
    began, connection = time.time(), http.client.HTTPConnection(net.host(0), PORT)
    connection.request("PUT", "/v1/blocks/2", "block 2"), time.sleep(0.2), give(), net.heal()
    answer = connection.getresponse()
    print(f"PUT gave {answer.status} after {time.time() - began:.1f} s: {answer.read()[:170]}; again: {net.put(0, 2)}")
    return answer.status != 201


@case
def growth_during_a_put():
    """Every node gets the longer list while a PUT of producer 0 waits. Two witnesses then join its island. The control puts after the reload."""
    net = missed(9, 2, [[2, 3, 4]])
    connection = http.client.HTTPConnection(net.host(0), PORT)
    steps = [lambda: connection.request("PUT", "/v1/blocks/9", "one 9"), lambda: net.roster(listing(net, range(2, 9)))]
    net.cut([0])
    for step in reversed(steps) if CONTROL else steps:
        step(), time.sleep(0.7)
    move_cut(net, [0, 2, 3])
    first = connection.getresponse().status
    print(f"PUT gave {first} on the island, and GET gives {net.get(6, 9)} at node 6")
    second = net.put(1, 9, "other")
    print(f"another block for the height got {second}")
    return first == 201


@case
def members_join_during_a_put():
    """The same with no lists: four members grow to ten."""
    net = Net(10, 1)
    net.roster(net.members[:4]), net.form(range(4)), net.chain([1]), net.cut([0])
    connection = http.client.HTTPConnection(net.host(0), PORT)
    steps = [lambda: connection.request("PUT", "/v1/blocks/2", "block 2"), lambda: net.roster(net.members)]
    for step in reversed(steps) if CONTROL else steps:
        step(), time.sleep(0.5)
    move_cut(net, [0, 1, 2]), net.start(range(4, 10))
    status = connection.getresponse().status
    print(f"PUT gave {status} on the island"), until(20, lambda: net.is_ready(6))
    return is_denied(net, 6, 2, holder=0) and status == 201


@case
def old_roster():
    """Four members grow to ten, and node 3 misses it. The four stay in office until it has the roster."""
    net = Net(10, 1)
    net.roster(net.members[:4]), net.form(range(4)), net.chain([1])
    reload(net, net.members, range(3)), net.start(range(4, 10)), time.sleep(10)
    return confirms_past(net, [1, 2, 3], [3, 6], net.members)


def forget(heights, windows=(), restart=False):
    """Producer 0 signs 14 on an island with node 7, loses its disk, and signs these heights while that is down."""
    net = Net(8, 1)
    for i, window in windows:
        net.set(i, f"retain_blocks = {window}")
    net.form(range(8)), net.chain(range(1, 11)), time.sleep(1), net.cut([0, 7])
    if not CONTROL:
        assert net.put(0, 14) == 503 and net.get(7, 14) == 200
    net.stop(7), net.stop(0, wipe=True), net.heal(), net.form([0]), net.chain(heights, period=0.02), time.sleep(3)
    if restart:
        [net.stop(i) for i in range(7)], net.start(range(7))
    net.start([7]), time.sleep(20)
    gaps, delivered = net.gaps(7), net.delivered(7)
    silent = [h for h in heights if h not in delivered and not any(a <= h <= b for a, b in gaps)]
    print(f"confirmed, never delivered and in no gap at node 7: {silent[:20]}; its gaps: {gaps[:6]}; GET 12: {net.get(7, 12)}")
    return bool(silent)


@case
def forgotten(): return forget([11, 12, 13, *range(15, 251)])
@case
def forgotten_and_restarted(): return forget([11, 12, 13, *range(15, 251)], restart=True)
@case
def forgotten_in_a_short_stretch(): return forget([11, 12, 13, *range(15, 251)][1:])
@case
def forgotten_long_ago():
    """The chain then skips one height in 20."""
    return forget([h for h in range(11, 601) if h != 14 and (h % 20 or CONTROL)])


@case
def skips_are_no_gap():
    """Stretches of many lengths are pruned under mixed windows, while members are killed. Node 7 is away for under a window at a time."""
    net = Net(9, 1)
    net.roster(net.members[:8]), net.set(6, "retain_blocks = 1000"), net.set(8, "retain_blocks = 1000"), net.pin(8, 5), net.pin(8, 6)
    net.form(range(9))
    heights, height = [], 1
    for turn in range(60):
        length = (7, 8, 9, 1, 20)[turn % 5]
        heights += range(height, height + length)
        height += length + (1, 3, 50000)[turn % 3]
    for turn, at in enumerate(range(0, len(heights), 60)):
        net.stop(7), net.chain(heights[at:at + 60], period=0.02)
        victims = range(1, 7) if turn % 2 else [1 + turn % 5]
        [net.stop(i) for i in victims], net.start([*victims, 7])
        assert until(30, lambda: all(map(net.is_ready, range(9))))
    gaps = {i: net.gaps(i) for i in range(9) if net.gaps(i)}
    skipped = [h + 1 for h in heights[:-1] if h + 1 not in heights]
    answers = {i: collections.Counter(net.get(i, h) for h in skipped[::4]) for i in (6, 8)}
    print(f"gaps: {gaps}; skipped heights at the long windows: {answers}")
    return bool(gaps)


class Load:
    """Puts blocks, and asks some nodes whether they are ready, for the last confirmed block, and for one that does not exist."""

    def __init__(self, net, asked, owner):
        self.net, self.is_over, self.confirmed, self.away = net, False, 0, None
        self.times, self.reasons = collections.defaultdict(list), collections.Counter()
        self.unready, self.denied = collections.Counter(), []
        jobs = [(self.put, owner), (self.watch, None), *((job, i) for i in asked for job in (self.miss, self.read))]
        self.threads = [threading.Thread(target=self.repeat, args=job, daemon=True) for job in jobs]
        [thread.start() for thread in self.threads]

    def repeat(self, job, argument):
        while not self.is_over:
            job(argument), time.sleep(0.2)

    def call(self, i, method, path, body=None):
        connection = http.client.HTTPConnection(self.net.host(i), PORT, timeout=30)
        try:
            connection.request(method, path, body)
            answer = connection.getresponse()
            status, text = answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            connection.close()
        if status == 503 and i != self.away and b"fetching" not in text:
            self.reasons[method, i, re.sub(r"\d{2,}", "N", text.decode())[:220]] += 1
        return status

    def put(self, owner):
        height, began = self.confirmed + 1, time.time()
        while self.call(owner(height), "PUT", f"/v1/blocks/{height}", f"block {height}" * 1000) not in (200, 201):
            time.sleep(0.1)
            if self.is_over:
                return self.times["never confirmed"].append(time.time() - began)
        self.times["201"].append(time.time() - began)
        self.confirmed = height
        if self.net.producers > 1:
            [self.call(i, "PUT", "/v1/position", '{"height": %d}' % height) for i in range(9) if height % 4 == 0]

    def watch(self, _):
        self.unready.update(i for i in range(self.net.count) if i != self.away and self.call(i, "GET", "/readyz") != 200 and i != self.away)

    def miss(self, i):
        began = time.time()
        status = self.call(i, "GET", "/v1/blocks/9999")
        if status:
            self.times[f"{status} at {'members' if i < 9 else 'pins'}"].append(time.time() - began)

    def read(self, i):
        height = self.confirmed
        if height and self.call(i, "GET", f"/v1/blocks/{height}") == 404:
            self.denied.append((i, height))

    def end(self):
        self.is_over = True
        [thread.join() for thread in self.threads]
        for kind, times in sorted(self.times.items()):
            print(f"{kind}: {len(times)} times, median {sorted(times)[len(times) // 2]:.2f} s, at most {max(times):.2f} s")
        print(f"unready samples, 0.2 s apart: {dict(self.unready)}; denied: {self.denied}; most reasons: {self.reasons.most_common(3)}")
        return bool(self.denied or self.unready)


def with_pins(producers, turn=None):
    """Nine public members, a hidden one behind two, and a follower behind that."""
    net = Net(11, producers, turn)
    net.members = [*net.members[:9], hidden(net.members[9])]
    net.pin(9, 7), net.pin(9, 8), net.pin(10, 9)
    return net


def begin(net, members, owner):
    net.roster(members), net.form(range(11))
    if net.producers > 1:
        net.tell(range(9), 0)
    if loss := os.environ.get("LOSS"):
        rule = f"ip protocol udp numgen random mod 100 < {loss} drop;"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table ip loss { chain in { type filter hook input priority 0; " + rule + " }; }\n")
    return Load(net, [3, 8, 9, 10], owner)


def roll(old, new, order=range(11), producers=1, turn=None, restart=False, dead=()):
    """One node gets the new list every 4 s."""
    net = with_pins(producers, turn)
    load = begin(net, listing(net, old), lambda height: (height - 1) % producers)
    for i in dead:
        load.away = i
        net.stop(i)
    for i in (i for i in order if i not in dead):
        reload(net, listing(net, old if CONTROL else new), [] if restart else [i])
        if restart:
            load.away = i
            net.stop(i), net.start([i]), until(20, lambda: net.is_ready(i))
            load.away = None
        time.sleep(4)
    return load.end()


BACKWARDS, FIVE = range(10, -1, -1), [2, 3, 4, 5, 6]
for name, arguments in {
    "swap": dict(old=FIVE, new=[2, 3, 4, 5, 7]),
    "add": dict(old=[], new=FIVE, order=BACKWARDS),
    "remove": dict(old=FIVE, new=[]),
    "replace": dict(old=[1, 2, 3], new=[4, 5, 6], order=BACKWARDS),
    "dead": dict(old=[2, 3, 4], new=[2, 3, 5], dead=[4]),
    "restarts": dict(old=FIVE, new=[2, 3, 4, 5, 7], restart=True),
    "turns": dict(old=FIVE, new=[2, 3, 4, 5, 7], producers=2, turn=1),
    "rivals": dict(old=FIVE, new=[2, 3, 4, 5, 7], producers=2),
    "rivals_last": dict(old=FIVE, new=[2, 3, 4, 5, 7], producers=2, order=BACKWARDS),
}.items():
    CASES[f"roll_{name}"] = lambda arguments=arguments: roll(**arguments)


@case
def moment_of_a_reload():
    """A relay is asked without a pause whether it is ready, while it alone gets a list with other witnesses."""
    net, longest = missed(9, 1, [[1, 2, 3]]), []
    for i in range(4, 9):
        reload(net, listing(net, [4, 5, 6]), [i])
        began, unready = time.time(), []
        while time.time() < began + 3:
            unready += [] if net.is_ready(i) else [time.time()]
        longest.append(round(unready[-1] - unready[0], 2) if unready else None)
    print(f"seconds unready: {longest}")
    return any(seconds is not None for seconds in longest)


@case
def roll_terms():
    """Nobody reloads. Three terms of 30 heights have different lists."""
    net = with_pins(3)
    lists = [[3, 4, 5], [4, 5, 6, 7], [6, 7, 8]]
    term = lambda i: [f"first_height = {30 * i + 1}", *[f"last_height = {30 * i + 30}"][:i < 2]]
    members = [*(producer(net.members[i], witnesses(net, lists[i]), *term(i)) for i in range(3)), *net.members[3:]]
    load = begin(net, members, lambda height: min(2, (height - 1) // 30))
    time.sleep(25)
    return load.end()


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
