"""Short stories of stake, `genesis` and refounding, in the manner of hosts.py. Each returns whether a promise broke.

    python3 audit/stakes.py BINARY CASE...

`OLD` in the environment names the binary of release 0.3.0, for `upgrade_beside_a_lost_block`.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from hosts import Net, case, main, until
from polls import is_denied, reload


def staked(net: Net, stakes: list[int]) -> list[str]:
    return [f"\nstake = {stake}{entry}" for stake, entry in zip(stakes, net.members)]


def epoch(net: Net, node: int) -> dict[str, Any]:
    return json.loads(net.call(node, "GET", "/v1/status")[1]).get("epoch") or {}


def keys(net: Net, nodes: Iterable[int]) -> list[str]:
    return sorted(re.findall(r'\nkey = "(\w+)"', net.members[node])[0] for node in nodes)


@case
def stake_confirms() -> bool:
    """Three of seven have 97 % of the stake. Each side of a cut has a producer, and `status` names the witnesses that it lacks."""
    net, rich, poor = Net(7, 2), [0, 2, 3], [1, 4, 5, 6]
    net.roster(staked(net, [130, 3, 129, 129, 3, 3, 3]))
    net.form(range(7))
    net.tell(range(7), 0)
    net.cut(rich)
    answers = [net.put(0, 1), net.put(1, 2)]
    ready, absent = [node for node in range(7) if net.is_ready(node)], [sorted(epoch(net, node)["absent"]) for node in (0, 1)]
    print(f"PUT gave {answers}; ready: {ready}")
    return is_denied(net, 4, 1) or (answers, ready, absent) != ([201, 503], rich, [keys(net, poor), keys(net, rich)])


@case
def newcomers_on_an_island() -> bool:
    """Six empty newcomers would be a quorum, and start out of reach. A roster that adds them at once is refused. With `genesis` they found nothing."""
    net, newcomers = Net(10, 1), range(4, 10)
    net.roster(net.members[:4])
    net.form(range(4))
    net.chain([1, 2])
    announced, grown = staked(net, [1] * 4 + [0] * 6), staked(net, [1] * 4 + [10] * 6)
    Path(net.dir, "net/roster.toml").write_text("[[member]]".join([net.head, *grown]))
    refusal, line = net.call(0, "POST", "/v1/roster/reload"), epoch(net, 0)["genesis"]
    net.head = f"genesis = {line}\n{net.head}"
    net.cut(newcomers)
    net.roster(announced)
    net.roster(grown)
    net.start(newcomers)
    net.chain([3])
    time.sleep(15)
    was_wrong = is_denied(net, 5, 3) or any(map(net.is_ready, newcomers))
    net.heal()
    # They join as docs/operating.md says: without stake, until they have caught up.
    net.roster(announced)
    assert until(60, lambda: all(map(net.is_ready, newcomers)))
    net.roster(grown)
    has_changed = until(60, lambda: all(epoch(net, node).get("witnesses") == 10 for node in range(10)))
    print(f"without the line: {refusal}; after the heal the new set is in office: {has_changed}")
    return was_wrong or refusal[0] != 422 or not has_changed or not until(30, lambda: net.put(0, 4) in (200, 201) and net.get(5, 3) == 200)


@case
def changes_one_after_another() -> bool:
    """A relay is down through three epochs, of which the last shares no witness with its own."""
    net = Net(9, 1)
    net.roster(staked(net, [0, 1, 1, 1, 1, 0, 0, 0, 0]))
    net.form(range(9))
    net.chain([1])
    net.stop(1)
    for number, stakes in enumerate([[0, 0, 1, 1, 1, 1, 0, 0, 0], [0, 0, 0, 0, 1, 1, 1, 1, 0], [0, 0, 0, 0, 0, 1, 1, 1, 1]], 1):
        net.roster(staked(net, stakes))
        assert until(40, lambda number=number: all(epoch(net, node).get("number") == number for node in net.running))
        assert until(40, lambda number=number: net.put(0, 1 + number) in (200, 201))
    net.cut([1])
    net.start([1])
    time.sleep(6)
    was_wrong = is_denied(net, 1, 4) or net.is_ready(1)
    net.heal()
    return was_wrong or not until(60, lambda: net.is_ready(1) and net.get(1, 4) == 200)


@case
def upgrade_beside_a_lost_block() -> bool:
    """Release 0.3.0 confirms its last block on a list of three. The five that lack it are upgraded first, with a roster that has no list."""
    net, new, lacking = Net(9, 1), Net.binary, range(4, 9)
    listed = f"\nwitnesses = {keys(net, [1, 2, 3])}{net.members[0]}"
    net.roster([listed, *net.members[1:]])
    Net.binary = os.environ["OLD"]
    try:
        net.form(range(9))
        net.chain([1, 2])
        net.cut(lacking)
        net.chain([3])
    finally:
        Net.binary = new
    for node in range(9):
        net.stop(node, wipe=node == 0)
    net.heal()
    reload(net, net.members, [])
    net.start([0, *lacking])
    time.sleep(8)
    early, was_wrong = net.put(0, 3, "other"), is_denied(net, 5, 3, holder=0) or net.is_ready(5)
    net.start([1, 2, 3])
    has_resumed = until(60, lambda: net.put(0, 4) in (200, 201) and all(net.get(node, 3) == 200 for node in range(9)))
    late = net.put(0, 3, "other")
    print(f"other bytes for the last height got {early} and then {late}; 201s resumed: {has_resumed}")
    return was_wrong or (early, has_resumed) != (503, True) or late not in (409, 410)


@case
def page_on_validators() -> bool:
    """Runs the commands under "Change the validators" in docs/operating.md as they are written."""
    page = (Path(__file__).parent.parent / "docs/operating.md").read_text().split("\n## Change the validators\n")[1].split("\n## ")[0]
    script = 'rhizome() { "$RHIZOME" "$@"; }\n' + "".join(re.findall(r"(?s)```sh\n(.*?)```", page))
    command = ["unshare", "--pid", "--fork", "--kill-child", "timeout", "240", "bash", "-ec", script.replace("rhizome run", '"$RHIZOME" run')]
    return subprocess.run(command, env=os.environ | {"RHIZOME": Net.binary}, check=False).returncode != 0


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
