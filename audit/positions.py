"""More stories in the manner of hosts.py: producers' terms, and heights that hosts do not name.

    python3 audit/positions.py BINARY CASE...

`CONTROL=1` leaves each story's trigger out.
"""

import json
import os
import re
import sys
import time

from hosts import Net, case, caught_up, erased, main, until

CONTROL = bool(os.environ.get("CONTROL"))

def status(net, i):
    s = json.loads(net.call(i, "GET", "/v1/status")[1]); return {k: s.get(k) for k in ("position", "position_warning")}, net.call(i, "GET", "/readyz")[1][:110]
def head(net, line): net.head = line + "\n" + re.sub("(?m)^" + line.split()[0] + " =.*\n", "", net.head); net.roster(net.members)
def once(net, i, h): return net.call(i, "PUT", f"/v1/blocks/{h}", f"block {h}")
def term(m, line): return m.replace("producer = true", "producer = true\n" + line)

@case
def keeper_outage():
    """Two producers; one is down for 400 heights and comes back. Node 7 is a plain relay. Control: down for 40."""
    net = Net(8, 2, turn=1); told = range(7)
    net.form(range(8)), net.tell(told, 0), net.chain(range(1, 11), told); time.sleep(2); net.stop(1); told = [0, 2, 3, 4, 5, 6]
    hs = list(range(11, 51 if CONTROL else 411, 2)); net.chain(hs, told, 0.03)
    net.start([1]), net.tell([1], hs[-1]); want = set(hs[-64:])
    until(60, lambda: want <= net.delivered(7)); lack = sorted(want - net.delivered(7))
    print("relay lacks of the newest 64:", lack, status(net, 7), [(net.get(7, h), net.get(6, h)) for h in lack[-1:]])
    net.chain(range(hs[-1] + 1, hs[-1] + 81), range(7), 0.1); time.sleep(3)
    print("80 blocks later never delivered:", sorted(want - net.delivered(7)))
    return bool(lack)

@case
def sole_untold():
    """One producer, which 'needs no position'. Validators have hosts. One is cut off for 50 blocks. Control: the producer is told too."""
    net = Net(7, 1); told = list(range(0 if CONTROL else 1, 7))
    net.form(range(7)), net.tell(told, 0), net.chain(range(1, 11), told); net.cut([6]); time.sleep(3)
    net.chain(range(11, 61), told[:-1], 0.05); net.heal()
    until(60, lambda: len(net.delivered(6)) == 60); print("delivered", len(net.delivered(6)), "of 60", status(net, 6))
    return len(net.delivered(6)) < 60

@case
def sole_sentries():
    """audit's `sentries` with one producer, which is told the position and has sentries too. Control: sentries 6, 7 have hosts."""
    net = Net(9, 1); hide = lambda m: re.sub("address = .*\n", "", m)
    net.roster([hide(net.members[0])] + net.members[1:8] + [hide(net.members[8])])
    net.pin(8, 6), net.pin(8, 7), net.pin(0, 1), net.pin(0, 2); told = list(range(8 if CONTROL else 6))
    net.form(range(9)), net.tell(told + [8], 0), net.chain(range(1, 11), told + [8])
    net.cut([8]), time.sleep(3), net.chain(range(11, 201), told, 0.05); net.heal()
    r = caught_up(net, 8, 7, 200); print(status(net, 8)); return r

def run(net, heights, told, owner):
    for h in heights:
        a = once(net, owner(h), h)
        if a[0] != 201:
            for _ in range(3): a = once(net, owner(h), h)
        if a[0] not in (200, 201): print("PUT", h, "four times:", a[0], a[1][:170]); return h
        net.tell(told, h); time.sleep(.1)

@case
def key_change():
    """Two producers and six plain relays. Producer 1's key is changed as operating.md says, from height 1000 on. The new node (2) is not up yet. Control: no reload."""
    net = Net(9, 3, turn=1); m = net.members; up = [0, 1, *range(3, 9)]; owner = lambda h: (h - 1) % 2
    net.roster(m[:2] + m[3:]); net.form(up); net.tell([0, 1], 0); assert not run(net, range(1, 21), [0, 1], owner)
    if not CONTROL: net.roster([m[0], term(m[1], "last_height = 999"), term(m[2], "first_height = 1000"), *m[3:]])
    stuck = run(net, range(21, 81), [0, 1], owner); print("relay 8 delivered up to", max(net.delivered(8)), status(net, 8))
    if stuck:
        net.start([2]); time.sleep(1); net.tell([2], 0); time.sleep(20)
        print("new node up, its host says 0: it has", len(net.delivered(2)), "blocks;", status(net, 2), "PUT", once(net, owner(stuck), stuck)[0])
    return bool(stuck)

@case
def handover():
    """Four producers hand over to four others at height 1000. All nodes are up. The new ones' hosts need blocks, and say 0. Control: the old ones get no last_height."""
    net = Net(12, 8, turn=1); m = net.members; up = [0, 1, 2, 3, 8, 9, 10, 11]; owner = lambda h: (h - 1) % 4
    net.roster(m[:4] + m[8:]); net.form(up); net.tell(up, 0); net.turn, net.producers = 1, 4; net.chain(range(1, 201), up, .03)
    net.roster([x if CONTROL else term(x, "last_height = 999") for x in m[:4]] + [term(x, "first_height = 1000") for x in m[4:8]] + m[8:])
    net.start(range(4, 8)); net.tell(range(4, 8), 0); r = caught_up(net, 5, 8, 200); print(status(net, 5)); a = once(net, 0, 201); print("PUT 201:", a[0], a[1][:150])
    return r

@case
def second_producer():
    """A sole producer's chain. A second is added from height 1000 on, as operating.md says. The first is given the position. Control: no reload."""
    net = Net(7, 2, turn=1); m = net.members; up = [0, *range(2, 7)]
    net.roster(m[:1] + m[2:]); net.form(up); assert not run(net, range(1, 41), [0], lambda h: 0)
    if not CONTROL: net.roster([m[0], term(m[1], "first_height = 1000"), *m[2:]])
    stuck = run(net, range(41, 81), [0], lambda h: 0); print(status(net, 6)); return bool(stuck)

@case
def sparse_batches():
    """height*256+round. Every host names the last decided height after each third block. Control: after each block."""
    net = Net(6, 3, turn=1); head(net, "horizon = 1024"); net.form(range(6)); net.tell(range(6), 0)
    for k in range(1, 301):
        h = k * 256; end = time.time() + 40
        while (a := once(net, net.owner(h), h))[0] not in (200, 201) and time.time() < end: time.sleep(.2)
        if a[0] not in (200, 201):
            net.tell(range(6), h - 256); time.sleep(5); b = once(net, net.owner(h), h)
            print("block", k, "refused for 40 s:", a[0], a[1][:120], "after naming the last block too:", b[0], status(net, 0)); return True
        if CONTROL or k % 3 == 0: net.tell(range(6), h)
        time.sleep(.05)
    return False

@case
def cure():
    """The keepers were given a wrong position. They are restarted together, and then the other nodes. Control: the keepers too, a second time."""
    net = Net(7, 3, turn=1); net.form(range(7)); net.tell(range(3), 0); net.chain(range(1, 11), range(3), .1); net.tell(range(3), 1 << 41); time.sleep(2)
    for group in range(3), range(0 if CONTROL else 3, 7):
        for i in group: net.stop(i)
        net.start(group); net.tell(range(3), 10); time.sleep(6)
    at = [status(net, i)[0]["position"] for i in range(7)]; print(at); return max(at) > 10

@case
def trusted_leap():
    """audit's epoch_leap with positions = "trusted". Every host has spoken."""
    net = Net(8, 4, turn=1); head(net, 'positions = "given"' if CONTROL else 'positions = "trusted"')
    net.form(range(8)), net.tell(range(8), 0), net.chain(range(1, 21), range(8)); net.tell(range(8), 1 << 40)
    for n, height in enumerate(range(1000, 1000 + 4 * 135, 4)):
        if net.put(3, height) != 201: break
    print("hostile blocks:", n); return erased(net, [0, 1, 2, 4, 5, 6, 7], range(1, 21))

@case
def two_keys():
    """One producer of four has changed its key. The hosts leap, and each key fills skipped heights of its term. Control: only the old one does."""
    net = Net(7, 5, turn=1); m = net.members; net.producers = 4
    net.roster([*m[:3], term(m[3], "last_height = 9999"), term(m[4], "first_height = 10000"), *m[5:]])
    net.form(range(7)), net.tell(range(7), 0), net.chain(range(1, 121), range(7)); net.tell(range(7), 1 << 40)
    for key, first in [(3, 1000), (4, 20000)][:1 if CONTROL else 2]:
        print("hostile blocks:", sum(net.put(key, height, query="?leap=true") == 201 for height in range(first, first + 400, 4)))
    return erased(net, [0, 1, 2, 5, 6], range(1, 121))

@case
def late_start():
    """A sole producer begins at height 4, as the roster says. Control: at 1."""
    net = Net(4, 1); first = 1 if CONTROL else 4; head(net, f"first_height = {first}")
    for i in range(4): net.set(i, "retain_blocks = 8")
    net.form(range(4)); net.chain(range(first, 24), period=.3); time.sleep(3)
    gaps = [net.gaps(i) for i in range(4)]; print("gaps:", gaps, "first block:", net.get(3, first)); return any(gaps)

@case
def crowded_return():
    """height*256+round; every host names each height before its PUT. Producer 3 fills unused rounds. Node 7 is cut off for 100 blocks. Control: it does not."""
    net = Net(8, 4, turn=1); head(net, "horizon = 512"); net.set(3, "publish_copies = 0\nretain_blocks = 1000"); net.form(range(8)); net.tell(range(8), 0)
    def go(ks, told):
        for k in ks:
            h = k * 256 + 1; net.tell(told, h); assert net.put(0, h) == 201
            if k <= 20 and not CONTROL:
                for r in range(4, 44, 4): net.put(3, k * 256 + r, "hostile")
            time.sleep(.03)
    go(range(1, 21), range(8)); time.sleep(3); net.cut([7]); time.sleep(3); go(range(21, 121), range(7)); net.heal(); net.tell([7], 120 * 256 + 1)
    want = {k * 256 + 1 for k in range(1, 121)}; until(60, lambda: want <= net.delivered(7)); lack = sorted(h >> 8 for h in want - net.delivered(7))
    print("node 7 lacks", len(lack), lack[:1], lack[-1:], status(net, 7), [(net.get(7, k * 256 + 1), net.get(6, k * 256 + 1)) for k in lack[-1:]])
    go(range(121, 301), range(8)); time.sleep(4); print("never delivered:", len(want - net.delivered(7)), "gaps", len(net.gaps(7)), "files", len(os.listdir(net.path(7, "data/blocks"))))
    return bool(lack)

if __name__ == "__main__":
    sys.exit(0 if main() else 1)
