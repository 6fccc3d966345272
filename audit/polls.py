"""Stories in which a node denies a confirmed block, or says nothing of it. `CONTROL=1` leaves out the trigger that each names.

    python3 audit/polls.py BINARY CASE...
"""

import json
import os
import re
import sys
import time

from hosts import Net, case, main, until

CONTROL = bool(os.environ.get("CONTROL"))


def producer(member, *lines): return member.replace("producer = true", "\n".join(["producer = true", *lines]))
def relay(member): return re.sub("(?m)^(producer|generators) = .*\n", "", member)
def hidden(member): return re.sub("address = .*\n", "", member)
def witnesses(net, nodes): return "witnesses = [%s]" % ", ".join(re.search('\nkey = (".*")', net.members[i])[1] for i in nodes)


def reload(net, members, nodes, disown=False):
    """Only these nodes get the roster. Only a fail-over may disown blocks."""
    with open(f"{net.dir}/net/roster.toml", "w") as file:
        file.write("[[member]]".join([net.head, *members]))
    for i in nodes:
        assert net.call(i, "POST", "/v1/roster/reload" + "?disown=true" * disown)[0] == 200


def is_denied(net, node, height, holder=3):
    status = net.get(node, height)
    print(f"GET {height}: {status} at node {node} (ready: {net.is_ready(node)}), and {net.get(holder, height)} at node {holder}")
    return status == 404


def fail_over(on_the_island, away_s):
    """Producer 0 and relay 7 are cut off, a standby confirms 11 to 13, and the first has its place back."""
    net = Net(8, 2)
    first, standby, *relays = net.members
    net.roster([first, relay(standby), *relays]), net.form(range(8)), net.chain(range(1, 11)), time.sleep(1)
    net.cut([0, 7]), on_the_island(net)
    reload(net, [relay(first), standby, *relays], range(1, 7), disown=True)
    assert until(20, lambda: net.put(1, 11) == 201)
    net.chain(range(12, 14), producer=1), time.sleep(away_s)
    reload(net, [first, relay(standby), *relays], range(1, 7), disown=True), net.heal()
    assert until(20, lambda: net.put(0, 14) in (200, 201))
    time.sleep(8)
    was_denied = is_denied(net, 7, 12)
    net.chain(range(15, 201), period=0.02), time.sleep(4)
    gaps, delivered = net.gaps(7), net.delivered(7)
    silent = [h for h in range(1, 15) if h not in delivered and not any(a <= h <= b for a, b in gaps)]
    print(f"confirmed, never delivered and in no gap at node 7: {silent}; its gaps: {gaps}")
    return was_denied or bool(silent)


@case
def skip_then_fail_over():
    """The producer skips to 14 within 5 s of the cut."""
    return fail_over(lambda net: (time.sleep(7 * CONTROL), net.put(0, 14)), away_s=6)


@case
def quick_fail_over():
    """It is all over within 5 s."""
    return fail_over(lambda net: None, away_s=6 * CONTROL)


@case
def late_first_height():
    """The only producer lists three witnesses, and its term begins above height 1. Seven relays of twelve are cut off."""
    net = Net(12, 1)
    net.roster([producer(net.members[0], witnesses(net, [2, 3, 4]), f"first_height = {1 if CONTROL else 100}"), *net.members[1:]])
    net.form(range(12)), net.cut(range(5, 12)), net.chain(range(100, 106)), time.sleep(7)
    return is_denied(net, 7, 103)


def change_keys(count, listed, newest, first_height, island):
    """Both keys list the same witnesses, and the old one's term ends at 5. Returns the network once it is cut."""
    net = Net(count, 2)
    old, new, *relays = net.members
    net.roster([producer(old, witnesses(net, listed), "last_height = 5"), producer(new, witnesses(net, listed), f"first_height = {first_height}"), *relays])
    net.form(range(count)), net.chain(range(1, newest + 1)), time.sleep(1)
    net.cut(island)
    return net


@case
def between_terms():
    """Two heights are in nobody's term."""
    net = change_keys(12, [2, 3, 4], newest=5, first_height=6 if CONTROL else 8, island=range(5, 12))
    net.chain(range(8, 12), producer=1), time.sleep(7)
    return is_denied(net, 7, 9)


@case
def unused_last_height():
    """The old key's last height has no block. It is cut off with one of two witnesses, and neither side may take that for a quorum."""
    net = change_keys(8, [2, 3], newest=5 if CONTROL else 4, first_height=6, island=[0, 2, 7])
    during, was_denied = net.put(1, 9), is_denied(net, 7, 9)
    net.heal()
    after = until(30, lambda: net.put(1, 9) == 200 and net.get(7, 9) == 200)
    print(f"PUT gave {during} during the cut; confirmed and delivered after it: {after}")
    return was_denied or during != 503 or not after


@case
def announced_on_an_island():
    """No member is public. One of three that are cut off from the ring is announced as a producer for later."""
    net, ring = Net(8, 2), [0, 4, 2, 3, 1, 5, 6, 7]
    old, new, *relays = map(hidden, net.members)
    net.roster([producer(old, "last_height = 4999"), relay(new) if CONTROL else producer(new, "first_height = 5000"), *relays])
    for a, b in zip(ring, ring[1:] + ring[:1]):
        net.pin(a, b)
    net.form(range(8)), net.chain(range(1, 6)), time.sleep(1), net.cut([3, 1, 5]), net.chain(range(6, 11)), time.sleep(8)
    return is_denied(net, 5, 8, holder=0)


@case
def old_block_behind_a_pin():
    """All keep 1,000 blocks. A follower starts behind a pin that has cancelled a block over 280 blocks ago."""
    net = Net(7, 1)
    for i in range(7):
        net.set(i, "retain_blocks = 1000")
    net.roster(net.members[:6]), net.set(5, "downlink_mbit = 8"), net.pin(6, 5), net.form(range(6)), net.chain(range(1, 20))
    hash = json.loads(net.call(0, "PUT", "/v1/blocks/20", os.urandom(4 << 20))[1])["hash"]
    assert net.call(5, "POST", "/v1/blocks/20/cancel", json.dumps({"hash": hash}))[0] == 204
    net.chain(range(21, 121 if CONTROL else 401), period=0.02), net.start([6]), time.sleep(25)
    return is_denied(net, 6, 20)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
