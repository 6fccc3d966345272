#!/usr/bin/env python3
"""Lays out, plays and sums up a run on many Linux machines. See docs/testing.md.

It never talks to another machine. The plan says what happens when, and each machine plays its part.
"""

import argparse
import collections
import itertools
import json
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import time
import tomllib
import urllib.request
import zipfile
from pathlib import Path

import time_plot
import time_table
import timed_run
import timings

FIRST_PORT = 7000
CLOCK_PORT = 6999
FORMING_S = 30
INTERVAL_S = 2
BLOCK_SIZE = 8 << 20
MBIT = 300
# Longer than the 6 s that a delivery may take, and than the 60 s that catching up may take.
AFTER_BLOCKS_S = 7
AFTER_FAULTS_S = 62
TICK_S = 0.1
TALLY_S = 10
# Tallies fall into the quiet just before a block.
FIRST_TALLY_S = 9.7
MS_PER_JIFFY = 1000 // os.sysconf("SC_CLK_TCK")
KINDS = "polluter,withholder,sinkhole,glutton,rare-polluter,dialler,rank-liar,flooder,turncoat,forger"


def lay_out(args):
    """Write keys, settings and a plan for a list of `ADDRESS CONTINENT` lines, one a node."""
    lines = [line.split(maxsplit=1) for line in args.hosts.read_text().splitlines() if line.strip()]
    nodes, sharing = [], collections.Counter()
    for host, continent in lines:
        nodes.append({"host": host, "port": FIRST_PORT + sharing[host], "continent": continent})
        sharing[host] += 1
    args.dir.mkdir(parents=True)
    addresses = args.dir / "addresses"
    addresses.write_text("".join(f"{node['host']}:{node['port']}\n" for node in nodes))
    init = [args.rhizome, "init", "--dir", args.dir, "--addresses", addresses]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    # The network need not cap anything, so each node keeps to its line's rate by itself.
    ceilings = "".join(f"{way}link_mbit = {MBIT // args.scale}\n" for way in ("up", "down"))
    for config in args.dir.glob("node-*/rhizome.toml"):
        config.write_text(ceilings + config.read_text())

    rng = random.Random(args.seed)
    relays = rng.sample(range(1, len(nodes)), len(nodes) - 1)
    # They are taken from the end.
    relays.sort(key=lambda node: nodes[node]["host"] in args.hostile_hosts)
    hostile = sorted(relays.pop() for _ in range(math.ceil(len(nodes) * args.hostile)))
    for node, kind in zip(hostile, itertools.cycle(args.hostile_kinds.split(","))):
        nodes[node]["hostile"] = kind
    faults = kills_and_pauses(relays, len(nodes)) if args.faults else []
    length = (args.blocks - 1) * INTERVAL_S + AFTER_BLOCKS_S
    length = max([length, args.at_least_s] + [at + AFTER_FAULTS_S for at, _, _ in faults])
    plan = {"nodes": nodes, "faults": faults, "blocks": args.blocks, "loss": args.loss, "length": length}
    plan["block_size"] = BLOCK_SIZE // args.scale
    (args.dir / "plan.json").write_text(json.dumps(plan))
    print(f"from the start, {FORMING_S} s to the first block and {FORMING_S + length:g} s to the end")


def kills_and_pauses(relays, count):
    """(seconds after the first block, what, node). Each fault strikes while a block is under way,
    and the time from 45 s to 75 s is left free for a partition."""
    killed, paused = relays[: count // 6], relays[count // 6 :][: count // 10]
    faults = [(10.3, "kill", node) for node in killed]
    faults += [(20, "intact" if turn % 3 else "empty", node) for turn, node in enumerate(killed)]
    faults += [(30.3, "pause", node) for node in paused] + [(38, "resume", node) for node in paused]
    return faults + [(80.2, "kill", 0), (83, "intact", 0)]


class Machine:
    """This machine's nodes, and the one file that everything on it appends its records to."""

    def __init__(self, args):
        self.args = args
        self.plan = json.loads((args.dir / "plan.json").read_text())
        self.nodes = {i: n for i, n in enumerate(self.plan["nodes"]) if n["host"] == args.host}
        self.first_block = args.start_at + FORMING_S
        self.records = args.out / "records.jsonl"
        self.processes, self.cpu_ms, self.traffic = {}, {}, None

    def config(self, node):
        return self.args.dir / f"node-{node}" / "rhizome.toml"

    def data(self, node):
        return self.args.data / f"node-{node}"

    def pids(self):
        return [process.pid for process in self.processes.values()]

    def note(self, fact, at=None, **fields):
        append(self.records, record(fact, at or time.time(), **fields))

    def spawn(self, name, *arguments):
        with open(self.args.out / f"{name}.log", "a") as log:
            return subprocess.Popen([self.args.rhizome, *map(str, arguments)], stdout=log, stderr=log)

    def start(self, node):
        if kind := self.nodes[node].get("hostile"):
            command = ["peer", "--kind", kind, "--records", self.records]
        else:
            command = ["run", "--data-dir", self.data(node)]
        self.processes[node] = self.spawn(f"node-{node}", *command, "--config", self.config(node))
        self.cpu_ms[node] = 0

    def start_recorder(self):
        plan, continent = self.plan, next(iter(self.nodes.values()))["continent"]
        command = ["record", *map(self.config, self.nodes), "--out", self.records]
        command += ["--continent", continent, "--loss", plan["loss"]]
        if 0 in self.nodes:
            command += ["--serve-clock", f"0.0.0.0:{CLOCK_PORT}", "--blocks", plan["blocks"]]
            command += ["--block-size", plan["block_size"]]
            command += ["--after-s", max(0, self.first_block - time.time())]
        else:
            command += ["--clock-from", f"{plan['nodes'][0]['host']}:{CLOCK_PORT}"]
        return self.spawn("recorder", *command)

    def strike(self, what, node):
        if what == "kill":
            self.note("stopped", node=node, ending="kill")
            # Frozen, it is as good as dead to its peers, and its usage can still be read.
            self.processes[node].send_signal(signal.SIGSTOP)
            self.tally()
            self.processes[node].kill()
            self.processes[node].wait()
            self.cpu_ms.pop(node, None)
        elif what in ("pause", "resume"):
            self.note(f"{what}d", node=node)
            self.processes[node].send_signal(signal.SIGSTOP if what == "pause" else signal.SIGCONT)
        else:
            if what == "empty":
                shutil.rmtree(self.data(node))
            self.note("started", node=node, disk=what)
            self.start(node)

    def tally(self, count=True):
        """Records what was used since the last tally, so that a power loss takes little with it."""
        for node, process in self.processes.items():
            if node not in self.cpu_ms:
                continue
            if process.poll() is not None:
                self.note("warning", text=f"node {node} ended by itself: {process.returncode}")
                del self.cpu_ms[node]
                continue
            cpu_ms, rss_mib = process_usage(process.pid)
            if count:
                used = {"cpu_ms": cpu_ms - self.cpu_ms[node], "rss_mib": rss_mib}
                self.note("usage", node=node, **used, disk_mib=disk_mib(self.data(node)))
            self.cpu_ms[node] = cpu_ms
        counters = Path("/sys/class/net", self.args.interface, "statistics")
        names = ("rx_bytes", "tx_bytes", "rx_packets", "tx_packets")
        traffic = [int((counters / name).read_text()) for name in names]
        if count:
            # An interface cannot tell a machine's nodes apart, so each is given their mean.
            means = ((new - old) // len(self.nodes) for new, old in zip(traffic, self.traffic))
            received, sent, packets_in, packets_out = means
            for node in self.nodes:
                self.note("traffic", node=node, received_bytes=received, sent_bytes=sent)
                self.note("datagrams", node=node, received=packets_in, sent=packets_out)
        self.traffic = traffic

    def save_traces(self):
        """Copies each honest node's flight recorder, for the table and for `rhizome explain --from`."""
        for node in (node for node in self.cpu_ms if "hostile" not in self.nodes[node]):
            api = tomllib.loads(self.config(node).read_text())["api"]
            try:
                with urllib.request.urlopen(f"http://{api}/v1/trace", timeout=TALLY_S) as trace:
                    (self.args.out / f"node-{node}.trace").write_bytes(trace.read())
            except OSError as error:
                print(f"node {node} gave no trace: {error}")

    def note_roles(self):
        """The recorder takes every node for honest, and the later record counts."""
        for node, entry in self.nodes.items():
            if kind := entry.get("hostile"):
                role = {"hostile": {"kind": kind, "target": None}}
                self.note("node", node=node, city=entry["host"], continent=entry["continent"], role=role)


def play(args):
    """Play one machine's part. After a power loss, run the same command again."""
    machine = Machine(args)
    plan = machine.plan
    if not machine.nodes:
        raise SystemExit(f"the plan has no node at {args.host}")
    reader = args.reader or args.rhizome
    timings.check_reader(reader)
    for directory in (args.out, args.data):
        directory.mkdir(parents=True, exist_ok=True)
    # A line a tick goes to both disks, unsynced. The safe one dates a power loss, and the other
    # shows that it really dropped writes.
    load, canary = args.out / "load.csv", args.data / "canary"
    if load.exists():
        ticks = load.read_text().splitlines()
        kept = canary.read_text().count("\n") if canary.exists() else 0
        append(args.out / "power-losses", f"{len(ticks) - kept}")
        canary.write_text("\n" * len(ticks))
        last_tick = machine.first_block + float(ticks[-1].split(",")[0])
        for node in machine.nodes:
            machine.note("stopped", at=last_tick, node=node, ending="power-loss")
            machine.note("started", node=node, disk="intact")
    elif time.time() > args.start_at + 1:
        machine.note("warning", text="a machine started late, so its nodes had less time to settle")
    sleep_until(args.start_at)
    first_block = machine.first_block
    faults = [(first_block + at, *rest) for at, *rest in plan["faults"]]
    faults = collections.deque(f for f in faults if f[2] in machine.nodes and f[0] > time.time())

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    probe = timings.Probe(args.interface, first_block)
    recorder = machine.start_recorder()
    try:
        for node in machine.nodes:
            machine.start(node)
        sleep_until(first_block - 1)
        probe.choose_other([recorder.pid, *machine.pids()])
        sleep_until(max(first_block, time.time() + TICK_S))
        probe.sample(machine.pids(), recorder.pid)
        machine.note_roles()
        machine.tally(count=False)
        next_tally = first_block + FIRST_TALLY_S
        while time.time() < first_block + plan["length"]:
            time.sleep(TICK_S - (time.time() - first_block) % TICK_S)
            probe.sample(machine.pids(), recorder.pid)
            append(load, ",".join(map(str, [round(time.time() - first_block, 2), *machine_load()])))
            append(canary, "")
            while faults and faults[0][0] <= time.time():
                machine.strike(*faults.popleft()[1:])
            if time.time() >= next_tally:
                machine.tally()
                next_tally += TALLY_S * (1 + (time.time() - next_tally) // TALLY_S)
        machine.tally()
        machine.note_roles()
        append(args.out / "overhead-ms", f"{process_usage(recorder.pid)[0] + time.process_time() * 1e3:.0f}")
        machine.save_traces()
    finally:
        # The recorder reads every log once more before it ends, so the nodes must outlive it.
        recorder.terminate()
        recorder.wait()
        for process in machine.processes.values():
            process.kill()
            process.wait()
    timings.save(args.out, probe, plan, list(machine.nodes), reader)
    for trace in [] if args.traces else args.out.glob("*.trace"):
        trace.unlink()
    if args.pack:
        pack(args.out, args.pack)


def pack(out, archive):
    """Everything but the logs and traces, which are most of the bytes."""
    files = [path for path in out.iterdir() if path.suffix not in (".log", ".trace")]
    with zipfile.ZipFile(archive, "w", zipfile.ZIP_LZMA) as packed:
        for path in files:
            packed.write(path, path.name)


def unpack(collected):
    """Each archive becomes a directory beside it, unless it lies among the files that it was made of."""
    for archive in list(collected.rglob("*.zip")):
        if not archive.with_name("records.jsonl").exists():
            with zipfile.ZipFile(archive) as packed:
                packed.extractall(archive.with_suffix(""))


def read_run(collected: Path) -> timed_run.Run:
    unpack(collected)
    return timed_run.Run(collected, INTERVAL_S * 1e3)


def table(args):
    """Print where the time went. Several runs are compared first."""
    runs = list(map(read_run, args.collected))
    if len(runs) > 1:
        time_table.print_comparison(runs)
    for run in runs:
        time_table.print_table(run)


def plot(args: argparse.Namespace) -> None:
    """Print a plot of delivery times, as SVG."""
    series = {}
    for name, *collected in args.series:
        if not collected:
            raise SystemExit(f"--series {name} needs a directory after its name")
        series[name] = [[delivery.took for delivery in read_run(Path(run)).deliveries] for run in collected]
    print(time_plot.svg(series))


def partition(args):
    """Print the records of a partition that the network made."""
    nodes = json.loads((args.dir / "plan.json").read_text())["nodes"]
    cut = [node["continent"] in args.cut_off for node in nodes]
    sides = [[node for node, is_cut in enumerate(cut) if is_cut == side] for side in (False, True)]
    print(record("partitioned", args.began, sides=sides, one_way=False))
    print(record("healed", args.healed))


def sum_up(args):
    """Print whose records are missing, and how busy the machines were while blocks flowed."""
    plan = json.loads((args.dir / "plan.json").read_text())
    unpack(args.collected)
    hosts = [node["host"] for node in plan["nodes"]]
    finished, on_the_clock, links = set(), {hosts[0]}, set()
    shares, drops = collections.defaultdict(list), 0
    for path in args.collected.rglob("records.jsonl"):
        facts = collections.defaultdict(list)
        for fact in map(json.loads, path.read_text().splitlines()):
            facts[fact["is"]].append(fact)
        here = {hosts[fact["node"]] for fact in facts["node"]}
        finished |= here if facts["ended"] else set()
        on_the_clock |= here if facts["clock"] else set()
        links |= {frozenset((it["node"], peer)) for it in facts["neighbours"] for peer in it["peers"]}
        if facts["ended"] and any("hostile" not in plan["nodes"][it["node"]] for it in facts["node"]):
            used, dropped = cpu_shares(path.parent, plan)
            drops += dropped
            for name, share in used.items():
                shares[name].append(share)
    # The checker owes nothing to a node of which it has no record.
    print(f"{len(finished)} of {len(set(hosts))} machines recorded the whole run")
    if missing := sorted(set(hosts) - finished):
        print("missing:", *missing)
    print(f"machines that never reached the reference clock: {len(finished - on_the_clock)}")
    inside = sum(len({hosts[node] for node in link}) == 1 for link in links)
    print(f"links inside one machine: {inside} of {len(links)}")
    print("on the machines with honest nodes,")
    for name, values in shares.items():
        print(f"  {name}: median {statistics.median(values):.1%}, most {max(values):.1%}")
    print(f"  datagrams dropped by full sockets: {drops:.0f}")
    lost = [int(n) for path in args.collected.rglob("power-losses") for n in path.read_text().split()]
    if lost:
        print(f"power losses: {len(lost)}, of which {sum(n > 1 for n in lost)} dropped unsynced writes")


def cpu_shares(out, plan):
    """One machine's CPU use while blocks flowed, and the datagrams that its sockets dropped."""
    rows = [list(map(float, line.split(","))) for line in (out / "load.csv").read_text().splitlines()]
    rows = [row for row in rows if row[0] <= plan["blocks"] * INTERVAL_S]
    steps = [[new - old for old, new in zip(*pair)] for pair in zip(rows, rows[1:])]
    _, total, idle, steal, dropped = map(sum, zip(*steps))
    overhead = out / "overhead-ms"
    overhead_ms = float(overhead.read_text()) if overhead.exists() else 0
    return {
        "CPU busy": 1 - idle / total,
        "CPU stolen": steal / total,
        "CPU for the recorder and this script, at most": overhead_ms / total,
        "ticks 90 % busy": statistics.mean(step[2] <= 0.1 * step[1] for step in steps),
    }, dropped


def record(fact, at, **fields):
    return json.dumps({"at_us": int(at * 1e6), "is": fact, **fields})


def append(path, line):
    with open(path, "a") as file:
        file.write(line + "\n")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def process_usage(pid):
    """CPU time in milliseconds and peak memory in MiB."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    # A process that has just ended has no memory.
    peak = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split() or [0]
    return (int(stat[11]) + int(stat[12])) * MS_PER_JIFFY, int(peak[0]) / 1024


def disk_mib(directory):
    words = subprocess.run(["du", "-sm", directory], capture_output=True, text=True).stdout.split()
    return int(words[0]) if words else None


def machine_load():
    """All, idle and stolen CPU time in milliseconds, and the datagrams that full sockets have dropped."""
    with open("/proc/stat") as stat:
        times = [int(word) * MS_PER_JIFFY for word in stat.readline().split()[1:9]]
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    udp = dict(zip(*(line.split() for line in snmp if line.startswith("Udp:"))))
    return sum(times), times[3] + times[4], times[7], udp["RcvbufErrors"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rhizome", default="rhizome", help="the binary")
    commands = parser.add_subparsers(required=True)

    def command(function, has_layout=True):
        sub = commands.add_parser(function.__name__.replace("_", "-"), help=function.__doc__)
        sub.set_defaults(function=function)
        if has_layout:
            sub.add_argument("dir", type=Path, help="the layout")
        return sub.add_argument

    option = command(lay_out)
    option("--hosts", type=Path, required=True, help="the list; its first node produces")
    option("--loss", type=float, required=True, help="what the network loses, for the checker")
    option("--blocks", type=int, default=60)
    option("--scale", type=int, default=1, help="divide the blocks' size and the rates by this")
    option("--hostile", type=float, default=0, help="the share of hostile nodes, rounded up")
    option("--hostile-kinds", default=KINDS, help="dealt in turn")
    option("--hostile-hosts", nargs="+", default=[], metavar="ADDRESS", help="put them here first")
    # This makes a run judge recovery too. It is off because faults change the times. Give it for a second run, after a
    # plain one. There is no gain to measure. See journal/machines.md.
    option("--faults", action="store_true", help="kill and pause nodes, the producer too")
    option("--at-least-s", type=float, default=0, help="record this long, for faults of your own")
    option("--seed", type=int, default=1, help="picks the hostile nodes and the victims")
    option = command(play)
    option("--start-at", type=float, required=True, help="Unix time, the same on every machine")
    option("--host", required=True, help="this machine's address in the list")
    option("--interface", required=True, help="where the nodes' bytes are counted")
    option("--data", type=Path, required=True, help="a new directory for the nodes' disks")
    option("--out", type=Path, required=True, help="a new one for records, safe from power loss")
    # Traces let `rhizome explain` say why a block was late. This is off because each node may have 32 MiB of them. Give
    # it when you look for such a cause. No gain was measured, and the flag has no journal entry.
    option("--traces", action="store_true", help="keep the nodes' traces too")
    option("--reader", metavar="BINARY", help="reads the traces, if --rhizome is older than 0.6.0")
    option("--pack", type=Path, metavar="ZIP", help="also pack all but the logs and traces into this file")
    option = command(partition)
    option("--cut-off", nargs="+", required=True, metavar="CONTINENT")
    option("--began", type=float, required=True, help="Unix time just before the first link was cut")
    option("--healed", type=float, required=True, help="and just after the last was mended")
    option = command(sum_up)
    option("collected", type=Path)
    option = command(table, has_layout=False)
    option("collected", type=Path, nargs="+", help="a directory for each run")
    option = command(plot, has_layout=False)
    option("--series", action="append", nargs="+", required=True, metavar=("NAME", "COLLECTED"), help="a colour's runs")
    args = parser.parse_args()
    args.function(args)


if __name__ == "__main__":
    main()
