"""Prints where the time went in a run on many machines, as Markdown. See journal/where-the-time-goes.md."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Sequence

from timed_run import Delivery, Run, percentile, ratio

POINTS = (50, 90, 99, 100)
PHASE_NAMES = {
    "header": "The header",
    "first": "A first generation",
    "half": "Half of their generations",
    "most": "90 % of them",
    "enough": "Enough",
    "storing": "Restored and hashed",
    "stored": "Synced",
}
KINDS = {
    "node_user": "Computing, in the nodes",
    "node_system": "The nodes' system calls",
    "network": "The machine's network, and other programs",
    "lab": "Clients, and the probe",
    "steal": "Taken by the host",
    "iowait": "Waiting for the disk",
    "idle": "Idle",
}


def figure(value: float, decimals: int = 0) -> str:
    return "-" if math.isnan(value) else "never" if math.isinf(value) else f"{value:z,.{decimals}f}"


def percent(part: float, whole: float) -> str:
    return f"{figure(100 * ratio(part, whole))} %"


def print_rows(heads: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    print(f"\n| {' | '.join(heads)} |\n|---|{'--:|' * (len(heads) - 1)}")
    for row in rows:
        print(f"| {' | '.join(row)} |")


def spread(deliveries: list[Delivery]) -> list[float]:
    return [percentile((delivery.took for delivery in deliveries), point) for point in POINTS]


def kernels(run: Run) -> str:
    """Nodes before 0.6.0 log no kernel and ignore RHIZOME_KERNEL, so theirs is the processor's best."""
    machines = [machine.timings for machine in run.measured]
    names = Counter(machine["kernel"] or ("IFMA" if machine["has_ifma"] else "no IFMA") for machine in machines)
    return ", ".join(f"{name} on {count}" for name, count in names.most_common())


def print_summary(run: Run) -> None:
    p50, _, p99, _ = spread(run.deliveries)
    limit, plan = run.limit(), run.plan
    environment = "".join(f", `{name}={value}`" for name, value in run.measured[0].timings["environment"].items())
    print(
        f"{sum(machine.nodes for machine in run.machines):,} nodes on {len(run.machines)} machines, {len(run.published)} blocks"
        f" of {plan['block_size']:,} bytes, {percent(plan['loss'], 1)} loss{environment}. Kernels: {kernels(run)}."
    )
    print(
        f"**The p50 is {figure(p50)} ms and the p99 {figure(p99)}, against a limit of {figure(limit.ms())}:**"
        f" {figure(p50 / limit.ms(), 1)} and {figure(p99 / limit.ms(), 1)} times as long."
    )
    ((thread, _),) = Counter(machine.timings["other_thread"] for machine in run.measured).most_common(1)
    print(
        f"\n**The limit.** One copy takes {figure(limit.line_ms)} ms through a line and its loss."
        f" A machine's {limit.nodes} nodes need at least {figure(limit.datagrams)} datagrams each, in and out."
        f" The busiest thread outside them, `{thread}`, takes {figure(limit.datagram_us, 1)} µs for one,"
        f" which makes {figure(limit.thread_ms())} ms."
        f" The longer of those two, and {figure(limit.farthest_ms)} ms to the farthest region, give the limit."
    )


def print_phases(run: Run) -> None:
    def row(name: str, blocks: list[list[float]]) -> list[str]:
        medians = (percentile((percentile(times, point) for times in blocks if times), 50) for point in POINTS)
        return [name, *map(figure, medians)]

    blocks = list(run.by_block())
    rows = [
        row(name, [[delivery.phases[phase] for delivery in block if phase in delivery.phases] for block in blocks])
        for phase, name in PHASE_NAMES.items()
    ]
    rows.append(row("Seen by the client", [[delivery.took for delivery in block] for block in blocks]))
    rows.append([f"**All {len(run.deliveries):,} deliveries**", *map(figure, spread(run.deliveries))])
    if any(delivery.met_fault for delivery in run.deliveries):
        spared = [delivery for delivery in run.deliveries if not delivery.met_fault]
        rows.append(["Those that met no fault", *map(figure, spread(spared))])
    print_rows(["The median block: ms until relays had", "Half", "90 %", "99 %", "The last"], rows)


def print_resources(run: Run) -> None:
    lengths = {block[0].height: spread(block)[1] for block in run.by_block()}
    if lengths := {height: length for height, length in lengths.items() if math.isfinite(length)}:
        used = run.used_by_mean_machine(lengths)
        rows = [[name, figure(used[kind]), percent(used[kind], used["all"])] for kind, name in KINDS.items()]
        print_rows(["The mean machine, until 90 % had the block", "Core-ms", "Share"], rows)
        print(
            f"\nMeanwhile a packet thread ran for {percent(used['packet_run'], used['node_ms'])} of the time,"
            f" and waited for a core for {percent(used['packet_wait'], used['node_ms'])}."
        )
    node, ways, (sent_on, hops) = run.used_by_mean_node(), run.ways(), run.routes()
    print(
        f"For a block the mean relay took {figure(node['node_user'] + node['node_system'])} ms of CPU,"
        f" sent {figure(node['sent'])} datagrams and received {figure(node['received'])}."
        f" The network took {figure(1e3 * ratio(node['network'], node['sent'] + node['received']), 1)} µs for each,"
        f" and the machine dropped {figure(node['dropped'])}."
    )
    shares = ", ".join(f"{way} {figure(100 * count / ways.total(), 1)} %" for way, count in ways.most_common())
    print(f"Generations came by: {shares or 'no trace says'}.")
    print(f"In the middle block they made {figure(hops, 1)} hops, and the mean relay sent {percent(sent_on, 1)} of them on.")


def describe(run: Run, deliveries: list[Delivery]) -> dict[str, str]:
    """What may set some deliveries apart. A machine's figures are of the interval in which the block was published."""
    used: Counter[str] = Counter()
    ways: Counter[str] = Counter()
    for delivery in deliveries:
        began = run.published[delivery.height]
        used.update(delivery.machine.used(began, began + run.interval_ms))
        ways.update(delivery.ways)
    count, nodes = len(deliveries), sum(delivery.machine.nodes for delivery in deliveries)
    by_machine = Counter(delivery.machine for delivery in deliveries).most_common()
    running = itertools.accumulate(held for _, held in by_machine)
    headers = (delivery.phases["header"] for delivery in deliveries if "header" in delivery.phases)
    return {
        "Machines that had half of them": figure(1 + sum(total < count / 2 for total in running)),
        "Slower machine: taken by the host": percent(used["steal"], used["all"]),
        "Slower machine: network's µs a datagram": figure(1e3 * ratio(used["network"], used["sent"] + used["received"]), 1),
        "Slower machine: without IFMA": percent(sum(not delivery.machine.timings["has_ifma"] for delivery in deliveries), count),
        "More work: a node's datagrams sent": figure(ratio(used["sent"], nodes)),
        "More work: a node's CPU, ms": figure(ratio(used["node_user"] + used["node_system"], nodes)),
        "A fault: the node or the producer was away": percent(sum(delivery.met_fault for delivery in deliveries), count),
        "A fault: a node's datagrams dropped by its machine": figure(ratio(used["dropped"], nodes)),
        "Waiting: the packet thread, for a core": percent(used["packet_wait"], used["node_ms"]),
        "Waiting: the machine idle": percent(used["idle"], used["all"]),
        "Waiting: one way from the producer, ms": figure(ratio(sum(delivery.machine.one_way for delivery in deliveries), count)),
        "Waiting: the median header, ms": figure(percentile(headers, 50)),
        "Waiting: generations not from the tree": percent(ways.total() - ways["tree"], ways.total()),
    }


def print_last_ones(run: Run) -> None:
    ranked = sorted(run.deliveries, key=lambda delivery: delivery.took)
    edges = itertools.pairwise([0, *(len(ranked) * point // 100 for point in POINTS)])
    names = ("The faster half", "50 to 90 %", "90 to 99 %", "The slowest 1 %")
    groups = {name: describe(run, ranked[low:high]) for name, (low, high) in zip(names, edges, strict=True) if low < high}
    rows = [[trait, *(group[trait] for group in groups.values())] for trait in groups[names[-1]]]
    print_rows(["Why the last were last", *groups], rows)
    slowest = ranked[len(ranked) * 99 // 100 :]
    machines = Counter(f"{delivery.machine.host} ({delivery.machine.continent})" for delivery in slowest)
    blocks = Counter(f"block {delivery.height}" for delivery in slowest)
    commonest = "; ".join(f"{name}, {count}" for name, count in machines.most_common(3) + blocks.most_common(3))
    print(f"\nOf the slowest {len(slowest):,} deliveries, the most fell to: {commonest}.")


def print_table(run: Run) -> None:
    print(f"\n## {run.name}\n")
    print_summary(run)
    print_phases(run)
    print_resources(run)
    print_last_ones(run)


def print_comparison(runs: list[Run]) -> None:
    def row(run: Run) -> list[str]:
        node, ways = run.used_by_mean_node(), run.ways()
        return [
            run.name,
            *map(figure, [*spread(run.deliveries), node["node_user"] + node["node_system"], node["sent"], node["received"]]),
            percent(ways["pull"], ways.total()),
            percent(node["busy"], node["all"]),
            percent(node["steal"], node["all"]),
            kernels(run),
        ]

    heads = ["Run", "p50", "p90", "p99", "Max, ms", "A relay's CPU, ms", "Datagrams out", "In", "Pulled", "Busy"]
    print_rows([*heads, "Taken by the host", "Kernels"], map(row, runs))
