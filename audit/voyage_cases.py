#!/usr/bin/env python3
"""Short stories of 0.6.0 that need aim: `voyage_cases.py BINARY OUT [CASE...]`. It exits with 1 if one breaks."""

import dataclasses
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from release_upgrade import eventually, prepend, run
from voyage_fleet import Fleet, Plan
from voyage_host import Host, Row

SMALL = Plan(members=5, loss=0.1)


class Scene:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.roster = fleet, fleet.bed.work / "net/roster.toml"
        self.hosts = [Host(fleet, node) for node in fleet.honest]
        self.members, self.blocks = self.hosts[: fleet.plan.members], dict[int, bytes]()
        fleet.cut([])
        for host in self.members:
            fleet.start(host.node, "empty")

    def final(self, node: int, method: str, path: str, body: bytes | Row | None = None) -> tuple[int, bytes]:
        """The first answer that is no 503."""
        deadline = time.time() + 90
        while True:
            row, answer = self.hosts[node].send(method, path, json.dumps(body).encode() if isinstance(body, dict) else body)()
            if row["status"] not in (0, 503):
                return row["status"], answer
            assert time.time() < deadline, f"node {node}, {path}: {row}"
            time.sleep(0.1)

    def put(self, height: int) -> int:
        return self.final(0, "PUT", f"/v1/blocks/{height}", self.blocks.setdefault(height, os.urandom(50_000)))[0]

    def all_serve(self, hosts: list[Host]) -> None:
        for host in hosts:
            for height, block in self.blocks.items():
                assert self.final(host.node, "GET", f"/v1/blocks/{height}") == (200, block), f"node {host.node} lacks {height}"

    def restart(self, node: int, disk: str = "intact") -> None:
        self.fleet.kill(node)
        self.fleet.start(node, disk)

    def reload(self, hosts: list[Host]) -> None:
        for host in hosts:
            answer = self.final(host.node, "POST", "/v1/roster/reload")
            assert answer[0] == 200, answer


def there_and_back(scene: Scene) -> None:
    """Witnesses lose their quorum, a reload leaves finality to the host, and a refounding takes it back."""
    assert [scene.put(height) for height in (1, 2)] == [201, 201]
    for node in 3, 4:
        scene.fleet.kill(node)
    witnessed = scene.roster.read_text()
    prepend(scene.roster, 'finality = "host"\npositions = "given"')
    scene.reload(scene.members[:3])
    for host in scene.members[:3]:
        scene.final(host.node, "PUT", "/v1/position", {"height": 3})
    scene.final(0, "PUT", "/v1/highest-signed", {"height": 2})
    assert [scene.put(height) for height in (3, 4)] == [202, 202]
    scene.fleet.start(3)
    scene.fleet.start(4, "empty")
    for host in scene.members:
        scene.final(host.node, "PUT", "/v1/position", {"height": 5})
    scene.all_serve(scene.members)
    scene.roster.write_text(witnessed)
    run(scene.fleet.binary, "roster", "refound", "--roster", scene.roster, "--above", 4, "--api", f"{scene.fleet.bed.host(0)}:7002")
    scene.reload(scene.members)
    assert scene.put(5) == 201
    assert scene.final(0, "PUT", "/v1/blocks/4", b"a rival")[0] in (409, 410)
    scene.restart(2, "empty")
    scene.all_serve(scene.members)


def by_digest(scene: Scene) -> None:
    """A follower fetches its roster. The wire knows no other ports, so it goes to its contact directly."""
    follower, bed = scene.hosts[-1], scene.fleet.bed
    assert scene.put(1) == 201
    digest, config = json.loads(scene.final(0, "GET", "/v1/status")[1])["roster_hash"], bed.config(follower.node)
    settings = config.read_text().replace(":7000", ":7001")
    config.write_text(settings.replace('roster = "../roster.toml"', f'roster_digest = "{digest[::-1]}"'))
    scene.fleet.start(follower.node, "empty")
    assert bed.processes[follower.node].wait(90) != 0
    config.write_text(settings.replace('roster = "../roster.toml"', f'roster_digest = "{digest}"'))
    scene.fleet.start(follower.node)
    scene.all_serve([follower])
    assert scene.final(follower.node, "GET", "/v1/blocks/2")[0] == 404


def stale_follower(scene: Scene) -> None:
    """Its roster's witnesses leave office, and the new ones confirm a block that its contacts cannot get."""
    follower = scene.hosts[-1]
    scene.fleet.start(follower.node, "empty")
    assert scene.put(1) == 201
    scene.all_serve([follower])
    scene.fleet.restake(dict.fromkeys(range(2, 7), 0))
    scene.reload(scene.members)
    eventually("the handover is over", lambda: scene.fleet.is_healthy(0) and scene.fleet.is_healthy(1))
    scene.fleet.cut([0, 1, 7])
    assert scene.put(2) == 201
    time.sleep(5)
    for _ in range(30):
        assert [follower.ask("GET", path)[0]["status"] for path in ("/readyz", "/v1/blocks/2")] == [503, 503]
        time.sleep(0.2)
    scene.fleet.cut([])
    scene.reload([follower])
    scene.all_serve([follower])
    assert scene.final(follower.node, "GET", "/readyz")[0] == 200


def settings_last(scene: Scene) -> None:
    """A switch of format and a numbered roster outlast a kill, and a refusal changes neither."""
    assert scene.final(0, "PUT", "/v1/format", {"format": 1, "from_height": 50})[0] == 204
    assert scene.final(0, "PUT", "/v1/format", {"format": 1, "from_height": 3})[0] == 204
    assert scene.final(0, "PUT", "/v1/format", {"format": 7, "from_height": 2, "force": True})[0] == 422
    assert scene.final(0, "PUT", "/v1/roster?number=5", scene.roster.read_bytes())[0] == 200
    scene.restart(0)
    assert json.loads(scene.final(0, "GET", "/v1/format")[1]) == {"format": 1, "from_height": 3, "before": 2, "reads": [1, 2]}
    assert scene.final(0, "PUT", "/v1/roster?number=4", scene.roster.read_bytes())[0] == 409
    assert b"number = 5" in scene.final(0, "GET", "/v1/roster")[1]


def past_switch_stays(scene: Scene) -> None:
    """A switch that the chain has passed is not called off by one that is made just after a start."""
    for host in scene.members:
        scene.final(host.node, "PUT", "/v1/position", {"height": 3, "from": 1})
    scene.final(0, "PUT", "/v1/highest-signed", {"height": 0})
    assert scene.final(0, "PUT", "/v1/format", {"format": 1, "from_height": 2})[0] == 204
    assert [scene.put(height) for height in (1, 2, 3)] == [202] * 3
    scene.restart(0)
    assert scene.final(0, "PUT", "/v1/format", {"format": 2, "from_height": 50})[0] == 204
    plan = json.loads(scene.final(0, "GET", "/v1/format")[1])
    assert plan["before"] == 1, plan


def leaders_last(scene: Scene) -> None:
    first, second = scene.fleet.bed.keys[:2]
    for host in scene.members:
        assert scene.final(host.node, "PUT", "/v1/leaders", {"first_height": 1, "leaders": [second, first]})[0] == 204
    scene.restart(0)
    assert scene.final(0, "PUT", "/v1/leaders", {"first_height": 2, "leaders": [second, first]})[0] == 409
    assert scene.final(0, "GET", "/v1/leaders/3")[0] == 404
    for host in scene.members:
        scene.final(host.node, "PUT", "/v1/position", {"height": 2, "from": 1})
    assert [scene.put(1), scene.put(2)] == [403, 201]


def falls_silent(scene: Scene) -> None:
    def silent() -> list[bool | None]:
        return [each["report"] and each["report"]["silent"] for each in json.loads(scene.final(0, "GET", "/v1/network")[1])["members"]]

    eventually("all have reported", lambda: silent() == [False] * 5)
    scene.fleet.kill(4)
    time.sleep(18)
    assert sorted(map(bool, silent())) == [False] * 4 + [True]
    scene.fleet.start(4, "empty")
    eventually("it has reported again", lambda: silent() == [False] * 5)


CASES: dict[Callable[[Scene], None], Plan] = {
    there_and_back: SMALL,
    by_digest: dataclasses.replace(SMALL, members=7, followers=1),
    stale_follower: dataclasses.replace(SMALL, members=8, followers=1),
    settings_last: SMALL,
    past_switch_stays: dataclasses.replace(SMALL, is_hosted=True),
    leaders_last: dataclasses.replace(SMALL, producers=2, names_leaders=True),
    falls_silent: SMALL,
}


def holds(binary: Path, out: Path, case: Callable[[Scene], None]) -> bool:
    out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        fleet = Fleet(binary, Path(folder), out, CASES[case])
        try:
            case(Scene(fleet))
        except AssertionError as error:
            line = error.__traceback__ and error.__traceback__.tb_next and error.__traceback__.tb_next.tb_lineno
            print(f"{case.__name__}: BROKE at line {line}: {error}", flush=True)
            return False
        finally:
            fleet.bed.close()
    print(f"{case.__name__}: held", flush=True)
    return True


if __name__ == "__main__":
    if len(sys.argv) < 3 or not set(sys.argv[3:]) <= {case.__name__ for case in CASES}:
        sys.exit(__doc__)
    chosen = [case for case in CASES if case.__name__ in sys.argv[3:] or not sys.argv[3:]]
    outcomes = [holds(Path(sys.argv[1]).resolve(), Path(sys.argv[2]) / case.__name__, case) for case in chosen]
    sys.exit(not all(outcomes))
