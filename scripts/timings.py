"""What each machine gathers for `machines.py table`: its counters at every tick, and its nodes' times for each block.

Times are milliseconds after the plan's first block, on the machine's own clock.
"""

import json
import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

FILE = "timings.json"
MS_PER_JIFFY = 1000 / os.sysconf("SC_CLK_TCK")
# Each row has what was used since the row before, in milliseconds or datagrams. The `lab` is the recorder and this
# script. The `other` thread is the busiest of any other program, which on a virtual network is its tunnel.
COLUMNS = (
    *("elapsed", "busy", "steal", "idle", "iowait", "node_user", "node_system", "lab"),
    *("packet_run", "packet_wait", "other_run", "received", "sent", "dropped"),
)
PHASES = ("header", "first", "half", "most", "enough", "storing", "stored")
INHERITED = ("RHIZOME_KERNEL",)


def read(path: str) -> str:
    """A file of /proc or /sys, or nothing if its process has ended."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read(1 << 16).decode(errors="replace")
    except OSError:
        return ""


def thread_times() -> Counter[str]:
    """The nanoseconds that each thread of the machine has run, by its directory."""
    tasks = [str(task) for pid in os.listdir("/proc") if pid.isdigit() for task in threads(int(pid))]
    return Counter({task: int((read(f"{task}/schedstat").split() or ["0"])[0]) for task in tasks})


def threads(pid: int) -> list[str]:
    with suppress(OSError):
        return [f"/proc/{pid}/task/{task}" for task in os.listdir(f"/proc/{pid}/task")]
    return []


class Probe:
    """Samples the cores that this process may use, its nodes and their interface. Make it before the nodes start."""

    def __init__(self, interface: str, first_block: float) -> None:
        self.counters = f"/sys/class/net/{interface}/statistics"
        self.first_block = first_block
        self.cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self.before = thread_times()
        self.other = ""
        self.packet_threads: dict[int, str] = {}
        self.last: dict[str, list[float]] = {}
        self.rows: list[list[int]] = []

    def choose_other(self, ours: Iterable[int]) -> None:
        """Picks the other program's thread that has been busiest while the mesh formed."""
        pids = {str(pid) for pid in (*ours, os.getpid())}
        busiest = (task for task, _ in (thread_times() - self.before).most_common())
        self.other = next((task for task in busiest if task.split("/")[2] not in pids), "")

    def sample(self, nodes: list[int], recorder: int) -> None:
        """Adds a row. The first has only its time, and nothing of a process counts until it has been seen twice."""
        elapsed = round((time.time() - self.first_block) * 1e3) - sum(row[0] for row in self.rows)
        lines = [line.split() for line in read("/proc/stat").splitlines() if line.startswith("cpu")]
        cores = [[int(word) * MS_PER_JIFFY for word in line[1:9]] for line in lines if line[0] in self.cores]
        user, nice, system, idle, iowait, irq, soft, steal = map(sum, zip(*cores, strict=True))
        names = ("rx_packets", "tx_packets", "tx_dropped")
        received, sent, dropped = (int(read(f"{self.counters}/{name}")) for name in names)
        udp = [line.split() for line in read("/proc/net/snmp").splitlines() if line.startswith("Udp:")]
        dropped += int(udp[1][udp[0].index("RcvbufErrors")])
        row = [
            *self.grown("cores", [user + nice + system + irq + soft, steal, idle, iowait]),
            *self.process_ms(nodes),
            sum(self.process_ms([recorder, os.getpid()])),
            *self.thread_ms(filter(None, map(self.packet_thread, nodes))),
            self.thread_ms([self.other])[0],
            *self.grown("network", [received, sent, dropped]),
        ]
        self.rows.append([elapsed, *map(round, row)])

    def packet_thread(self, pid: int) -> str | None:
        if pid not in self.packet_threads:
            for task in threads(pid):
                if read(f"{task}/comm") == "packets\n":
                    self.packet_threads[pid] = task
        return self.packet_threads.get(pid)

    def process_ms(self, pids: Iterable[int]) -> list[float]:
        """What the processes have spent in user code, and in the kernel."""
        return self.pairs_grown((f"/proc/{pid}/stat" for pid in pids), 11, MS_PER_JIFFY)

    def thread_ms(self, tasks: Iterable[str]) -> list[float]:
        """How long the threads have run, and waited for a core."""
        return self.pairs_grown((f"{task}/schedstat" for task in tasks), 0, 1e-6)

    def pairs_grown(self, paths: Iterable[str], field: int, unit: float) -> list[float]:
        pairs = {path: read(path).rpartition(")")[2].split()[field : field + 2] for path in paths}
        steps = [self.grown(path, [int(word) * unit for word in pair]) for path, pair in pairs.items() if pair]
        return [sum(column) for column in zip([0.0, 0.0], *steps, strict=True)]

    def grown(self, source: str, values: list[float]) -> list[float]:
        before, self.last[source] = self.last.get(source, values), values
        return [new - old for new, old in zip(values, before, strict=True)]


def check_reader(reader: str) -> None:
    if subprocess.run([reader, "events", "--help"], capture_output=True, check=False).returncode:
        raise SystemExit(f"{reader} has no command `events`: name a binary of 0.6.0 or later with --reader")


def digest(reader: str, trace: Path, first_block: float, followed: int) -> dict[int, dict[str, Any]]:
    """For each height: when the node reached each of the `PHASES`, and how many generations came in each way.

    The `followed` height also has the neighbour that completed each generation.
    """
    stages: dict[int, dict[str, int]] = defaultdict(dict)
    completed: dict[int, list[tuple[int, dict[str, Any]]]] = defaultdict(list)
    lines = subprocess.run([reader, "events", trace], stdout=subprocess.PIPE, text=True, check=True).stdout
    for line in lines.splitlines():
        if '"Block"' not in line and '"Completed"' not in line:
            continue
        record = json.loads(line)
        at, event = round(record["at_us"] / 1e3 - first_block * 1e3), record["event"]
        if block := event.get("Block"):
            stage = block["stage"] if isinstance(block["stage"], str) else next(iter(block["stage"]))
            stages[block["height"]].setdefault("header" if stage in ("live", "fetching") else stage, at)
        elif generation := event.get("Completed"):
            completed[generation["height"]].append((at, generation))

    blocks: dict[int, dict[str, Any]] = {}
    for height, reached in stages.items():
        needed = [(at, generation) for at, generation in completed[height] if at <= reached.get("storing", -1)]
        if needed:
            for phase, share in (("first", 0), ("half", 0.5), ("most", 0.9), ("enough", 1)):
                reached[phase] = needed[int(share * (len(needed) - 1))][0]
        ways = Counter(generation["way"] for _, generation in completed[height])
        blocks[height] = {"phases": [reached.get(phase) for phase in PHASES], "ways": ways}
        if height == followed:
            blocks[height]["senders"] = {event["generation"]: event["from"] for _, event in completed[height]}
    return blocks


def save(out: Path, probe: Probe, plan: dict[str, Any], nodes: list[int], reader: str) -> None:
    """Writes `FILE`, from the probe and from the traces and logs that `out` has of these nodes."""
    traces = {node: path for node in nodes if (path := out / f"node-{node}.trace").exists()}
    log = "".join(read(str(out / f"node-{node}.log")) for node in traces)
    kernel = re.search(r'kernel="(\w+)"', log)
    followed = (plan["blocks"] + 1) // 2
    timings = {
        "plan": {key: plan[key] for key in ("blocks", "block_size", "loss")},
        "first_block": probe.first_block,
        "cores": len(probe.cores),
        "has_ifma": "avx512ifma" in read("/proc/cpuinfo"),
        "kernel": kernel and kernel[1],
        "environment": {name: os.environ[name] for name in INHERITED if os.environ.get(name)},
        "other_thread": read(f"{probe.other}/comm").strip(),
        "columns": dict(zip(COLUMNS, zip(*probe.rows, strict=True), strict=False)),
        "nodes": {node: digest(reader, path, probe.first_block, followed) for node, path in traces.items()},
    }
    (out / FILE).write_text(json.dumps(timings, separators=(",", ":")))
