"""NAT, changed addresses, host names, IPv6 and narrow paths, on the kernel's own network. It adds no delay."""

import ctypes
import json
import os
import subprocess
import time
from pathlib import Path

from client import spawn
from operating import Operated
from programme import MIB
from story import PRODUCER
from testbed import Testbed, die_with_parent

ONLY_4, ONLY_6, NAMED, CLOSED_NAT, OPEN_NAT, NARROW_4, NARROW_6, MOVER = range(1, 9)
WITHOUT_4, WITHOUT_6 = {ONLY_6, NARROW_6}, {ONLY_4, NAMED, CLOSED_NAT, OPEN_NAT, NARROW_4, MOVER}
BY_NAME = {PRODUCER, NAMED, NARROW_6, MOVER}
setns = ctypes.CDLL(None).setns


def shell(script, *before):
    subprocess.run([*before, "sh", "-ec", script], check=True)


class Internet(Testbed):
    """Each node has a network namespace, and this one is their router. Packets that are too long vanish without ICMP."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.wire.kill()
        self.router = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.last = dict.fromkeys(self.nodes, 2)  # The last part of each node's address, as others see it.
        self.zones, self.narrow, self.links_now = {CLOSED_NAT: 1, OPEN_NAT: 2}, {NARROW_4, NARROW_6}, (0, ())
        self.holders_of_namespaces, self.namespaces = [], {}
        shell("echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding; ip route add blackhole 198.18.0.0/16")
        for node in self.nodes:
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE, preexec_fn=die_with_parent)
            holder.stdout.readline()
            self.holders_of_namespaces.append(holder)
            self.namespaces[node] = os.open(f"/proc/{holder.pid}/ns/net", os.O_RDONLY)
            self.wrappers[node] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            # With one segment at a time, each datagram meets the loss by itself.
            line = "ip link set dev {0} gso_max_segs 1 up; tc qdisc add dev {0} root tbf rate 300mbit burst 64k latency 25ms\n".format
            shell(f"ip link add name to{node} type veth peer name line netns {holder.pid}\n" + line(f"to{node}")
                  + f"ip addr add 10.1.{node}.1/24 dev to{node}; ip addr add fd00:1:{node + 1}::1/64 dev to{node} nodad")
            shell("ip link set lo up\n" + line("line"), *self.wrappers[node])
            self.give_address(node)
        (self.work / "hosts").touch()
        subprocess.run(["mount", "--bind", self.work / "hosts", "/etc/hosts"], check=True)
        self.write_hosts()

    def addresses(self, node):
        four = f"{'198.18' if node in self.zones else '10.1'}.{node}.{self.last[node]}"
        return [four] * (node not in WITHOUT_4) + [f"fd00:1:{node + 1}::{self.last[node]}"] * (node not in WITHOUT_6)

    def give_address(self, node):
        last, script = self.last[node], "ip addr flush dev line scope global\n"
        if node not in WITHOUT_4:
            script += f"ip addr add 10.1.{node}.{last}/24 dev line; ip route replace default via 10.1.{node}.1\n"
        if node not in WITHOUT_6:
            script += f"ip addr add fd00:1:{node + 1}::{last}/64 dev line nodad; ip -6 route replace default via fd00:1:{node + 1}::1"
        shell(script, *self.wrappers[node])

    def write_hosts(self):
        Path("/etc/hosts").write_text("".join(f"{address} node-{node}.test\n" for node in BY_NAME for address in self.addresses(node)))

    def inside(self, node, call):
        def wrapped(*arguments, **options):
            setns(self.namespaces[node], 0)
            try:
                return call(*arguments, **options)
            finally:
                setns(self.router, 0)
        return wrapped

    def loss(self, share, cut=(), one_way=False):
        self.journal.note("links", loss=share, cut=list(cut), one_way=False)
        self.links_now = share, cut
        self.write_rules()

    def write_rules(self):
        """A new zone of connection tracking makes a NAT forget its mappings."""
        (share, cut), public = self.links_now, lambda node: self.addresses(node)[0]
        drops = [f'{way} "to{node}" drop' for node in cut for way in ("iifname", "oifname")]
        drops += [f'{way} "to{node}" meta length > 1280 drop' for node in self.narrow for way in ("iifname", "oifname")]
        chains = {
            "filter hook prerouting priority raw": [f"{match} ct zone set {self.zones[node]}" for node in (OPEN_NAT, CLOSED_NAT)
                                                    for match in (f"ip saddr 10.1.{node}.2", f"ip daddr {public(node)}")],
            "nat hook prerouting priority dstnat": [f"ip daddr {public(OPEN_NAT)} dnat ip to 10.1.{OPEN_NAT}.2"],
            "filter hook forward priority filter": [*drops, f"numgen random mod 1000 < {round(1000 * share)} drop"],
            "nat hook postrouting priority srcnat": [f"ip saddr 10.1.{OPEN_NAT}.2 snat ip to {public(OPEN_NAT)}",
                                                     f"ip saddr 10.1.{CLOSED_NAT}.2 snat ip to {public(CLOSED_NAT)} fully-random"],
        }
        text = "".join(f"chain c{i} {{\ntype {kind};\n" + "\n".join(rules) + "\n}\n" for i, (kind, rules) in enumerate(chains.items()))
        subprocess.run(["nft", "-f", "-"], input=f"table inet paths\nflush table inet paths\ntable inet paths {{\n{text}}}\n", text=True, check=True)

    def move(self, node):
        self.last[node] += 1
        if node in self.zones:
            self.zones[node] += 2
            self.write_rules()
        else:
            self.give_address(node)

    def close(self):
        super().close()
        for holder in self.holders_of_namespaces:
            holder.kill()


class Paths(Operated):
    """Every kind of address and path at once, under full load. Then addresses change, a path narrows, and nodes come back empty."""

    bed_kind, needs_namespaces, first_loss, warm_up = Internet, True, 0.2, 15

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        for node, client in enumerate(self.clients):
            client.open = bed.inside(node, client.open)
            hosts = [f"node-{node}.test"] if node in BY_NAME else [f"[{ip}]" if ":" in ip else ip for ip in bed.addresses(node)]
            self.strip(node, "address")
            self.entries[node] = f"\naddress = {json.dumps([host + ':7000' for host in hosts])}" + self.entries[node]
            listen = 'listen = "0.0.0.0:7000"\n' * (node in bed.zones)
            bed.config(node).write_text(bed.config(node).read_text().replace(f'listen = "{bed.host(node)}:7001"\n', listen))
        self.write_roster()

    def link(self, node, to):
        return next((peer for peer in self.peers(node)["neighbours"] if peer["key"] == self.bed.keys[to]), {})

    def move(self, mover):
        """The mover is owed nothing for a second. The closed NAT lets nothing in from a new address, and a link
        between the two NATs has one mapping for both, so those links are not timed."""
        bed, took = self.bed, {}
        self.phase(f"node {mover} moves")
        others = [node for node in bed.nodes if node != CLOSED_NAT and {node, mover} != set(bed.zones) and self.link(node, mover)]
        self.journal.note("links", loss=self.first_loss, cut=[mover], one_way=False)
        bed.move(mover)
        began = time.time()

        def follow(node):
            while time.time() < began + 6:
                if self.link(node, mover).get("address", "").rpartition(":")[0].strip("[]") in bed.addresses(mover):
                    return took.update({node: time.time() - began})
                time.sleep(0.05)
        followers = [spawn(follow, node) for node in others]
        time.sleep(1)
        self.journal.note("links", loss=self.first_loss, cut=[], one_way=False)
        for follower in followers:
            follower.join()
        self.journal.note("moved", node=mover, took={node: took.get(node) for node in others})
        time.sleep(max(0, began + 8.3 - time.time()))

    def tell(self):
        bed = self.bed
        self.flow(8 * MIB, 2, timed=True)
        time.sleep(10.3)
        for node in NARROW_4, NARROW_6:
            self.expect(f"node {node} has found its paths narrow", [1280], sorted({peer["mtu"] for peer in self.peers(node)["neighbours"]}))
        self.expect("a node behind a closed NAT has neighbours", True, self.status(CLOSED_NAT)["neighbours"] >= 3)
        for mover in CLOSED_NAT, OPEN_NAT, MOVER, PRODUCER:
            self.move(mover)
        self.phase("the producer's path narrows")
        bed.narrow.add(PRODUCER)
        bed.write_rules()
        time.sleep(10)
        self.phase("new names, and empty disks")
        bed.write_hosts()
        for node in bed.nodes:
            self.expect(f"node {node} reloads", [200], self.call(node, "POST", "/v1/roster/reload"))
        self.kill(wiped := (ONLY_6, CLOSED_NAT, NARROW_6, MOVER))
        self.start(wiped, "empty")
        time.sleep(4)
        self.ask_by_hash(wiped, back=20)
        time.sleep(10)
        self.phase("cut off, and paused")
        self.cut([CLOSED_NAT, NARROW_4])
        bed.pause(OPEN_NAT)
        time.sleep(6)
        self.cut()
        bed.resume(OPEN_NAT)
        time.sleep(10)
        self.stop_flow()
        time.sleep(4)
