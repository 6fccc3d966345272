"""Stories of reloads that come in the middle of something, and of nodes that return to a disputed height.

    python3 audit/reloads.py BINARY CASE...

`CONTROL=1` leaves out the trigger that each names. `LOSS=20` works as in `lists.py`.
"""

import http.client
import os
import subprocess
import sys
import time

from hosts import CASES, PORT, Net, case, main, until
from lists import begin, confirm_both, listing, missed, refound
from polls import CONTROL, hidden, is_denied, relay, reload


def put_later(net, i, height, body):
    connection = http.client.HTTPConnection(net.host(i), PORT)
    connection.request("PUT", f"/v1/blocks/{height}", body)
    return connection


@case
def demoted_during_a_put():
    """Producer 0 is cut off with two relays. While its PUT waits, every node gets a roster with a standby in its place. The control spares node 0."""
    net = Net(12, 2)
    first, standby, *relays = net.members
    net.roster([first, relay(standby), *relays]), net.form(range(12)), net.chain(range(1, 4)), time.sleep(1), net.cut([0, 7, 8])
    waiting = put_later(net, 0, 4, "one 4")
    time.sleep(1), reload(net, [relay(first), standby, *relays], range(CONTROL, 12), disown=True)
    answer = waiting.getresponse()
    print(f"the waiting PUT gave {answer.status}: {answer.read()[:150]}")
    time.sleep(3), is_denied(net, 3, 4, holder=7), until(20, lambda: net.is_ready(1))
    print(f"other bytes at the standby got {net.put(1, 4, 'other')}")
    return answer.status == 201


def behind_sentries(net):
    net.members[0] = hidden(net.members[0])
    net.pin(0, 2), net.pin(0, 3)


@case
def hidden_producer_misses_a_reload_during_a_cut():
    """All but hidden producer 0 get a longer list while it is cut off with its sentries. It puts 15 s later. The control's is public."""
    net = missed(9, 2, [[2, 3, 4]], (lambda net: None) if CONTROL else behind_sentries)
    net.cut([0, 2, 3]), time.sleep(3), reload(net, listing(net, range(2, 9)), range(1, 9)), time.sleep(15)
    return confirm_both(net)


@case
def hidden_producer_and_a_sentry_miss_it():
    """The same, but sentry 3 misses the reload too."""
    net = missed(9, 2, [[2, 3, 4]], (lambda net: None) if CONTROL else behind_sentries)
    net.cut([0, 2, 3]), time.sleep(3), reload(net, listing(net, range(2, 9)), [1, 2, *range(4, 9)]), time.sleep(15)
    return confirm_both(net)


@case
def hidden_producer_reloads_after_stale_sentries():
    """Two witnesses of three die, and all get a new list, the hidden producer last. Only refounding brings a 201. The control's is public."""
    net = missed(9, 1, [[4, 5, 6]], (lambda net: None) if CONTROL else behind_sentries)
    net.stop(5), net.stop(6), time.sleep(6)
    for nodes in [[1, 2, 3, 4, 7, 8], [0]]:
        reload(net, listing(net, [4, 7, 8]), nodes), time.sleep(4)
    answers = [net.put(0, 2) for _ in range(2)]
    print(f"PUT gave {answers}; ready: {[i for i in net.running if net.is_ready(i)]}")
    net.stop(0), net.start([0]), time.sleep(4)
    answers.append(net.put(0, 3)), refound(net, 3, beside=1)
    goes_on = until(15, lambda: net.put(0, 4) in (200, 201))
    print(f"after its restart: {answers[2]}; after the refounding it goes on: {goes_on}")
    return answers != [503] * 3 or not goes_on


@case
def one_change_of_three_on_one_side():
    """One witness of three is replaced on one side of a cut. Only a block that got no 201 may be denied. The control has four."""
    net = missed(9, 2, [[2, 3, 4, 6][:3 + CONTROL]])
    net.cut([0, 2, 4, 8]), reload(net, listing(net, [2, 3, 5, 6][:3 + CONTROL]), [1, 3, 5, 6, 7]), time.sleep(6)
    status = net.put(1, 8)
    print(f"PUT 8 gave {status}")
    return (is_denied(net, 8, 8, holder=1) and status in (200, 201)) | confirm_both(net)


def mend(lists, dead, delete=False, pause=0.0, refounds=True):
    """Witnesses die for good, and all get these lists. Every node must then be ready, and deny what does not exist.

    Where the dead leave no quorum, that takes a refounding, and nothing may be confirmed before it.
    """
    net = Net(11, 1)
    net.members = [*net.members[:9], hidden(net.members[9])]
    net.pin(9, 7), net.pin(9, 8), net.pin(10, 9)
    net.roster(listing(net, lists[0])), net.form(range(11)), net.chain([1, 2])
    [net.stop(i) for i in dead], time.sleep(6)
    for nodes in lists[1:]:
        net.roster([entry for i, entry in enumerate(listing(net, nodes)) if not (delete and i in dead and i not in nodes)]), time.sleep(pause)
    if refounds:
        assert net.put(0, 3) == 503
        refound(net, 3)
    began = time.time()
    until(15, lambda: all(map(net.is_ready, net.running)))
    took, status, answers = time.time() - began, net.put(0, 3 + refounds), [net.get(i, 99) for i in (1, 8, 10)]
    unready = [i for i in net.running if not net.is_ready(i)]
    print(f"unready after {took:.1f} s: {unready}; PUT gave {status}; GET 99: {answers}")
    return bool(unready) or status != 201 or answers != [404] * 3


for name, arguments in {
    "one_of_three": dict(lists=[[1, 2, 3], [1, 2, 4]], dead=[3], refounds=False),
    "one_of_three_deleted": dict(lists=[[1, 2, 3], [1, 2, 4]], dead=[3], delete=True, refounds=False),
    "one_of_two_deleted": dict(lists=[[1, 2], [1, 3]], dead=[2], delete=True),
    "two_of_three_deleted": dict(lists=[[1, 2, 3], [1, 3, 4], [1, 4, 5]], dead=[2, 3], delete=True, pause=3),
    "two_of_four": dict(lists=[[1, 2, 3, 4], [1, 2, 3, 5], [1, 2, 5, 6]], dead=[3, 4]),
    "two_of_five_deleted": dict(lists=[[1, 2, 3, 4, 5], [1, 2, 3, 6, 7]], dead=[4, 5], delete=True),
    "one_of_two": dict(lists=[[1, 2], [1, 3]], dead=[2]),
    "two_of_three": dict(lists=[[1, 2, 3], [1, 3, 4], [1, 4, 5]], dead=[2, 3], pause=3),
}.items():
    CASES[f"mend_{name}"] = lambda arguments=arguments: mend(**arguments)


def roll_hidden(producers, old, new, order):
    """Producer 0 is behind nodes 7 and 8, and follower 10 behind 6. One node gets the new roster every 2 s."""
    net = Net(11, producers)
    net.members = [hidden(net.members[0]), *net.members[1:10]]
    net.pin(0, 7), net.pin(0, 8), net.pin(10, 6)
    load = begin(net, listing(net, old), lambda height: 0)
    for i in order:
        reload(net, listing(net, new), [i]), time.sleep(2)
    time.sleep(5)
    before = load.confirmed
    time.sleep(3)
    return load.end() or load.confirmed == before


for name, arguments in {
    "first": (1, [2, 3, 4], [2, 3, 5], range(11)),
    "last": (1, [2, 3, 4], [4, 5, 6], range(10, -1, -1)),
    "listed": (1, [], [2, 3, 4, 5], range(11)),
    "unlisted": (1, [2, 3, 4, 5], [], range(10, -1, -1)),
    "rivals": (2, [2, 3, 4, 5], [2, 3, 4, 6], range(11)),
}.items():
    CASES[f"roll_hidden_{name}"] = lambda arguments=arguments: roll_hidden(*arguments)


def readiness(net, nodes):
    began = time.time()
    until(100, lambda: all(map(net.is_ready, nodes)))
    unready = {i: net.call(i, "GET", "/readyz")[1][:160] for i in nodes if not net.is_ready(i)}
    print(f"unready after {time.time() - began:.1f} s: {unready}; GET 4: {[net.get(i, 4) for i in nodes]}")
    return bool(unready)


def disputed(keeps_loser):
    """Producer 0 signs 4 on an island, and producer 1 confirms other bytes. After the heal the loser's holders die, or lose it."""
    net = Net(9, 2)
    net.form(range(9)), net.tell(range(9), 0), net.chain(range(1, 4)), time.sleep(1), net.cut([0, *keeps_loser])
    if not CONTROL:
        waiting = put_later(net, 0, 4, "one 4")
    assert net.put(1, 4, "other") == 201
    time.sleep(1)
    return net


@case
def returns_to_a_dispute():
    """Node 7 returns with its disk and node 8 without, five times over, and nobody has the loser."""
    net, broke = disputed([]), False
    net.heal(), time.sleep(6), net.stop(0)
    for _ in range(5):
        net.stop(7), net.stop(8, wipe=True), net.start([7, 8])
        broke |= readiness(net, [7, 8])
    return broke


@case
def loses_the_losers_file():
    """Node 7 alone has the loser, and loses its block files while it is down."""
    net = disputed([7])
    net.stop(0), net.heal(), time.sleep(8), net.stop(7)
    subprocess.run(f"rm {net.path(7, 'data/blocks')}/*", shell=True, check=True)
    net.start([7])
    return readiness(net, [7])


def half_a_loser(fault):
    """Node 7 gets the loser's header and none of its pieces, and producer 0 dies. Node 7 then has a fault, and the chain is idle."""
    net = Net(9, 2)
    net.form(range(9)), net.tell(range(9), 0), net.chain(range(1, 4)), time.sleep(1), net.cut([0, 7])
    subprocess.run(["nft", "add rule ip cut in ip protocol udp ip saddr 127.0.0.1 ip length > 900 drop"], check=True)
    if not CONTROL:
        waiting = put_later(net, 0, 4, os.urandom(200000))
    assert net.put(1, 4, "other") == 201
    time.sleep(0.5), print("GET 4 at node 7:", net.call(7, "GET", "/v1/blocks/4")), net.stop(0)
    fault(net)
    return readiness(net, [7])


@case
def half_a_loser_and_a_heal(): return half_a_loser(lambda net: (time.sleep(6), net.heal()))
@case
def half_a_loser_and_a_restart(): return half_a_loser(lambda net: (net.stop(7), net.heal(), net.start([7])))


@case
def hears_of_a_loser_while_behind():
    """Node 7 catches up from producer 0 alone, which lists the loser and dies. It then reaches the rest."""
    net = disputed([])
    net.stop(7, wipe=True), net.heal(), net.cut([0, 7])
    subprocess.run(["nft", "add rule ip cut in ip protocol udp ip saddr 127.0.0.1 ip length > 900 drop"], check=True)
    net.start([7]), time.sleep(5), net.stop(0), net.heal()
    return readiness(net, [7])


def many_losers(stays, size=5000):
    """Node 7 first hears of 60 losers from producer 0, whose pieces are all lost. Producer 1 has confirmed other blocks there."""
    net = Net(9, 2)
    net.head = 'positions = "trusted"\n' + net.head
    net.roster(net.members), net.form(range(9)), net.chain(range(1, 4)), time.sleep(1), net.cut([0, 7])
    subprocess.run(["nft", "add rule ip cut in ip protocol udp ip saddr 127.0.0.1 ip length > 900 drop"], check=True)
    waiting = []
    for height in range(4, 64):
        waiting += [] if CONTROL else [put_later(net, 0, height, os.urandom(size))]
        net.chain([height], producer=1, period=0.1)
    time.sleep(6)
    print(f"producer 0 has signed {sum(height > 3 for height in net.delivered(0))}")
    net.stop(7)
    if not stays:
        net.stop(0)
    net.start([7]), time.sleep(3)
    net.heal()
    subprocess.run(["nft", "add table ip loss; add chain ip loss in { type filter hook input priority 0; }; "
                    "add rule ip loss in ip protocol udp ip saddr 127.0.0.1 ip length > 900 drop"], check=True)
    return readiness(net, [7])


@case
def many_losers_of_a_dead_producer(): return many_losers(stays=False)
@case
def many_losers_of_a_live_producer(): return many_losers(stays=True)
@case
def many_large_losers(): return many_losers(stays=True, size=8 << 20)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
