"""The nodes of a voyage, on the audit's own network, and what can be done to them."""

import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.sharedctypes import RawArray
from pathlib import Path

from blake3 import blake3
from client import Journal
from testbed import Testbed

MOST_HEIGHTS = 20_000


@dataclass(frozen=True)
class Plan:
    """Nodes are numbered in this order: members, followers, attackers, and then one spare address."""

    members: int = 10
    producers: int = 1
    followers: int = 0
    has_pins: bool = False  # The last follower has two pins. The others are open.
    attackers: tuple[str, ...] = ()  # Members without stake.
    strangers: tuple[str, ...] = ()  # Attackers outside the roster, which join as open followers.
    is_hosted: bool = False
    names_leaders: bool = False
    sizes: tuple[int, ...] = (1, 900, 60_000, 300_000, 1 << 20)
    interval: float = 0.25
    overlap: int = 1
    loss: float = 0.2
    mbit: int = 300
    is_near: bool = False  # All delays are 2 ms.
    seconds: int = 100
    retain_seconds: int = 120
    lags: tuple[int, ...] = (0,)  # How far each node's position trails the chain, by turns.
    faults: tuple[str, ...] = ("kill", "kill", "pause", "pause", "cut", "deafen", "empty", "old", "move")
    climax: str = ""  # Comes half-way, when no other fault is under way: "blackout", "island" or "handover".
    absences: tuple[float, ...] = (0, 0.3, 1.2, 3, 7, 12)
    read_share: float = 1


class Fleet:
    def __init__(self, binary: Path, folder: Path, out: Path, plan: Plan) -> None:
        self.plan, self.binary, self.journal = plan, binary, Journal(out / "record.jsonl")
        self.honest = range(plan.members + plan.followers)
        kinds = dict(enumerate(plan.attackers + plan.strangers, len(self.honest)))
        self.hostile, self.spare = list(kinds), len(self.honest) + len(kinds)
        peers = {node: ["--kind", kind] for node, kind in kinds.items()}
        self.bed = Testbed(binary, [folder], out, self.journal, self.spare + 1, peers, plan.producers)
        # A process dies with the thread that started it, so one thread starts them all.
        self.starter = ThreadPoolExecutor(1)
        # The clients' processes read these.
        self.disks, self.lives = RawArray("i", self.spare), RawArray("i", self.spare)
        self.newest, self.hashes = RawArray("i", 1), RawArray("c", 64 * MOST_HEIGHTS)
        self.moved: int | None = None
        self.lay_out(folder / "net/roster.toml")

    def lay_out(self, roster: Path) -> None:
        plan = self.plan
        head, *entries = roster.read_text().split("[[member]]")
        if plan.is_hosted:
            head = 'finality = "host"\n' + 'positions = "given"\n' * ("positions" not in head) + head
        if plan.names_leaders:
            head = 'schedule = "given"\n' + re.sub(r"(?m)^schedule = .*\n|^\[schedule.*\n(.+\n)*", "", head)
        attackers = [re.sub(r"(?m)^key = ", "stake = 0\nkey = ", entries[node]) for node in self.hostile[: len(plan.attackers)]]
        roster.write_text("[[member]]".join([head, *entries[: plan.members], *attackers]))
        seeds = [f"{self.bed.host(node)}:7000" for node in (3, 4, 6, *self.hostile[len(plan.attackers) :])]
        last, sentries = self.honest[-1], [5, plan.members - 1]
        pins = {last: sentries, **{sentry: [last] for sentry in sentries}} if plan.has_pins else {}
        for node in range(self.spare):
            lines = [f"retain_seconds = {plan.retain_seconds}"]
            if node < plan.members and plan.followers:
                lines.append(f"open_followers = {2 * (node in (3, 4, 6))}")
            if node in pins:
                lines += map(self.pin, pins[node])
            elif node >= plan.members and node not in self.hostile[: len(plan.attackers)]:
                lines.append(f"bootstrap = {[seed for seed in seeds if seed != f'{self.bed.host(node)}:7000']}")
            self.bed.config(node).write_text(self.bed.config(node).read_text() + "\n".join(lines) + "\n")

    def pin(self, node: int) -> str:
        key, address = self.bed.config(node).with_name("node.key"), f"{self.bed.host(node)}:7000"
        return subprocess.check_output([self.binary, "keygen", "--existing", key, "--pin", "--address", address], text=True)

    def owner(self, height: int) -> int:
        return (height - 1) % self.plan.producers

    def make(self, height: int, size: int) -> bytes:
        block = blake3(os.urandom(32)).digest(length=size)
        self.hashes[64 * height : 64 * height + 64] = blake3(block).hexdigest().encode()
        self.journal.note("block", height=height, size=size, hash=self.hash_of(height))
        self.newest[0] = height
        return block

    def hash_of(self, height: int) -> str:
        return bytes(self.hashes[64 * height : 64 * height + 64]).decode()

    def start(self, node: int, disk: str = "intact") -> None:
        self.disks[node] += disk != "intact"
        self.lives[node] += 1
        self.starter.submit(self.bed.start, node, disk).result()

    def kill(self, node: int) -> None:
        self.note_threads(node)
        self.bed.kill(node, signal.SIGKILL)

    def back_up(self, node: int) -> None:
        """Copies the directory of a stopped node, for a start with the disk `old`."""
        shutil.copytree(self.bed.data(node), self.bed.data(node).with_name("old"))

    def move(self, node: int) -> None:
        """Gives a stopped member the spare address, or takes it back."""
        home, spare, config = self.bed.host(node), self.bed.host(self.spare), self.bed.config(node)
        at_home, away = f'listen = "{home}:7001"\n', f'listen = "{spare}:7001"\nadvertise = "{spare}:7000"\n'
        self.moved = node if self.moved is None else None
        config.write_text(config.read_text().replace(*((away, at_home) if self.moved is None else (at_home, away))))
        self.journal.note("move", node=node, addresses=[] if self.moved is None else [f"{spare}:7000"])

    def cut(self, nodes: list[int], one_way: bool = False) -> None:
        self.bed.loss(self.plan.loss, nodes + [self.spare] * (self.moved in nodes), one_way)

    def restake(self, stakes: dict[int, int]) -> None:
        """Edits the roster's file, which all nodes share."""
        changes = [f"{self.bed.host(node)}:7000={stake}" for node, stake in stakes.items()]
        subprocess.run([self.binary, "roster", "stake", "--roster", self.bed.work / "net/roster.toml", *changes], capture_output=True, check=True)

    def is_healthy(self, node: int) -> bool:
        command = [str(self.binary), "status", "--api", f"{self.bed.host(node)}:7002"]
        try:
            return "ready and healthy" in subprocess.run(command, capture_output=True, text=True, check=False, timeout=3).stdout
        except subprocess.TimeoutExpired:
            return False

    def note_threads(self, node: int) -> None:
        names = set()
        for file in Path(f"/proc/{self.bed.processes[node].pid}/task").glob("*/comm"):
            try:
                names.add(file.read_text().strip())
            except OSError:
                continue
        self.journal.note("threads", node=node, names=sorted(names))
