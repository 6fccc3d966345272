#!/usr/bin/env python3
"""Plays faults of links, names and sockets against real nodes, and exits with 1 if one breaks something. See README.md."""

import argparse
import json
import multiprocessing
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

# The nodes inherit it, so these clients need no token.
os.environ["RHIZOME_API_OPEN"] = "true"

CASES = {}
# All that a stranger's datagrams take is in the public roster.
NETWORK = blake3(struct.pack("<I", 1500) + b"test", derive_key_context="rhizome v1 network id").digest()
STRANGER = "127.9.9.9"


def case(story):
    CASES[story.__name__] = story
    return story


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def wait(is_done, limit):
    """The seconds until `is_done` holds, or None."""
    began = time.time()
    while not is_done():
        if time.time() - began > limit:
            return None
        time.sleep(0.1)
    return round(time.time() - began, 1)


def probe(sender):
    return b"\x01\x04" + NETWORK[:6] + bytes.fromhex(sender["link_key"]) + bytes(16)


def initiation(sender, responder):
    ours, theirs, call = bytes.fromhex(sender["link_key"]), bytes.fromhex(responder["link_key"]), os.urandom(58)
    mac1 = blake3(b"mac1" + theirs + ours + call, key=NETWORK).digest(16)
    return b"\x03\x04" + NETWORK[:6] + ours + call + mac1 + bytes(16)


def ip_packet(source, source_port, to, port, payload):
    udp = struct.pack("!HHHH", source_port, port, 8 + len(payload), 0) + payload
    return struct.pack("!BBHHHBBH4s4s", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, socket.inet_aton(source), socket.inet_aton(to)) + udp


def raw_socket():
    return socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)


def loopback(count):
    return [f"127.0.0.1:{7400 + node}" for node in range(count)]


class Network:
    """Nodes and attackers, which all end with it. Node 0 produces."""

    def __init__(self, binary, directory, is_control):
        self.binary, self.dir, self.is_control = binary, directory, is_control
        self.members, self.processes, self.attackers = [], [], []
        # For each node, what its commands begin with in order to reach its network namespace.
        self.prefixes = {}

    def close(self):
        for attacker in self.attackers:
            attacker.kill(), attacker.join()
        for process in self.processes:
            process.kill(), process.wait()

    def spawn(self, command, **options):
        self.processes.append(subprocess.Popen(command, **options))
        return self.processes[-1]

    def attack(self, work):
        self.attackers.append(multiprocessing.get_context("fork").Process(target=work))
        self.attackers[-1].start()

    def lay_out(self, addresses, options=""):
        (self.dir / "addresses").write_text("\n".join(addresses) + "\n")
        sh(f"{self.binary} init --dir {self.dir}/net --addresses {self.dir}/addresses --network test {options}")
        self.members = tomllib.loads((self.dir / "net/roster.toml").read_text())["member"]

    def configure(self, node, text):
        with open(self.dir / f"net/node-{node}/rhizome.toml", "a") as settings:
            settings.write(f"\n{text}\n")

    def hide(self, node, sentries, name=lambda address: address):
        """Takes the node's address out of the roster, and pins it and its sentries to each other."""
        roster = self.dir / "net/roster.toml"
        roster.write_text(roster.read_text().replace(f'address = "{self.members[node]["address"]}"\n', ""))
        pin = lambda of: '[[pin]]\nkey = "{key}"\nlink_key = "{link_key}"\n'.format(**self.members[of])
        for sentry in sentries:
            self.configure(node, pin(sentry) + f'address = "{name(self.members[sentry]["address"])}"')
            self.configure(sentry, pin(node))

    def start(self, node, prefix=()):
        command = [self.binary, "run", "--config", self.dir / f"net/node-{node}/rhizome.toml", "--api", f"127.0.0.1:{8000 + node}"]
        return self.spawn([*self.prefixes.get(node, ()), *prefix, *command], stderr=open(self.dir / f"{node}.log", "a"))

    def start_all(self):
        return [self.start(node) for node in range(len(self.members))]

    def log(self, node):
        return (self.dir / f"{node}.log").read_text()

    def curl_command(self, node, path, *options):
        return [*self.prefixes.get(node, ()), "curl", "-s", *options, f"http://127.0.0.1:{8000 + node}{path}"]

    def curl(self, node, path, *options):
        return subprocess.run(self.curl_command(node, path, *options), capture_output=True, text=True).stdout

    def is_ready(self, node):
        return bool(self.curl(node, "/readyz", "-fm", "2"))

    def degree(self, node):
        return len(json.loads(self.curl(node, "/v1/peers", "-fm", "2") or '{"neighbours": []}')["neighbours"])

    def new_block(self, size):
        (self.dir / "block").write_bytes(os.urandom(size))
        return self.dir / "block"

    def publish(self, height, size, node=0, seconds=10):
        self.curl(node, f"/v1/blocks/{height}", "-m", str(seconds), "-T", self.new_block(size))


@case
def mute(net):
    """The producer gets 20,000 false initiations a second (25 Mbit/s) that seem to come from unused addresses in its subnet."""
    there = net.spawn(["unshare", "-n", "sleep", "200"])
    time.sleep(0.3)
    net.prefixes[0] = ("nsenter", "-t", str(there.pid), "-n")
    sh(f"ip link add va type veth peer name vb netns {there.pid}; ip addr add 10.9.0.1/24 dev va; ip link set va up")
    sh(" ".join(net.prefixes[0]) + " sh -c 'ip link set lo up; ip addr add 10.9.0.2/24 dev vb; ip link set vb up'")
    net.lay_out(["10.9.0.2:7400", "10.9.0.1:7401", "10.9.0.1:7402", "10.9.0.1:7403"])
    net.start_all()
    assert wait(lambda: net.degree(0) == 3 and net.is_ready(0), 20) is not None

    def flood():
        sources = ["10.9.0.1" if net.is_control else f"10.9.0.{host}" for host in range(100, 200)]
        packets = [ip_packet(source, 9, "10.9.0.2", 7400, initiation(net.members[2], net.members[0])) for source in sources]
        out, began = raw_socket(), time.time()
        for sent in range(20000 * 42):
            if sent % 10 == 0:
                time.sleep(max(0, began + sent / 20000 - time.time()))
            out.sendto(packets[sent % 100], ("10.9.0.2", 0))

    net.attack(flood)
    time.sleep(4)
    block, late = net.new_block(8 << 20), 0
    for height in range(1, 16):
        began = time.time()
        net.spawn(net.curl_command(0, f"/v1/blocks/{height}", "-m", "10", "--retry", "9", "--retry-delay", "1", "-o", "/dev/null", "-T", block))
        time.sleep(1.5)
        late += f'"height":{height},' not in net.curl(1, "/v1/deliveries", "-Nm", "0.1")
        time.sleep(max(0, began + 2 - time.time()))
    lost = net.log(0).count("lost a neighbour")
    print(f"blocks that took over 1.5 s: {late} of 15; links that the producer lost: {lost}")
    return lost > 0


@case
def hidden(net):
    """A stranger with the roster probes a hidden member in the name of each member."""
    net.lay_out([f"127.0.0.{1 + node}:{7400 + node}" for node in range(6)])
    net.hide(0, [1, 2])
    net.start_all()
    assert wait(lambda: net.degree(0) == 2, 20) is not None
    stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    stranger.bind((STRANGER, 0))
    stranger.settimeout(0.5)

    def echo(sender, address):
        host, port = address.split(":")
        stranger.sendto(probe(sender), (host, int(port)))
        try:
            return stranger.recv(100)
        except TimeoutError:
            return b""

    assert echo(net.members[3], net.members[4]["address"]), "the probe is not of this version"
    sentries = [node for node in range(1, 6) if echo(net.members[0], net.members[node]["address"])[50:] == b"\x01"]
    answered = [node for node in range(1, 6) if echo(net.members[node], "127.0.0.1:7400")]
    print(f"its sentries, by the `linked` byte: {sentries}; the names in which the hidden member answers: {answered}")
    return bool(answered)


@case
def sentries(net):
    """A hidden producer restarts while each sentry gets 20,000 initiations and 5,000 probes a second from unused addresses in its subnet."""
    there = net.spawn(["unshare", "-n", "sleep", "300"])
    time.sleep(0.3)
    net.prefixes[1] = net.prefixes[2] = ("nsenter", "-t", str(there.pid), "-n")
    sh(f"ip link add va type veth peer name vb netns {there.pid}; ip addr add 10.9.0.1/24 dev va; ip link set va up")
    sh(" ".join(net.prefixes[1]) + " sh -c 'ip link set lo up; ip addr add 10.9.0.2/24 dev vb; ip link set vb up'")
    net.lay_out(["10.9.0.1:7400", "10.9.0.2:7401", "10.9.0.2:7402", "10.9.0.1:7403"])
    net.hide(0, [1, 2])
    producer, took = net.start_all()[0], []
    assert wait(lambda: net.degree(0) == 2, 20) is not None

    def flood():
        sources = ["10.9.0.1" if net.is_control else f"10.9.0.{host}" for host in range(100, 200)]
        forged = lambda sentry: 4 * [initiation(net.members[3], net.members[sentry])] + [probe(net.members[3])]
        packets = [ip_packet(source, 9, "10.9.0.2", 7400 + sentry, datagram) for source in sources for sentry in (1, 2) for datagram in forged(sentry)]
        out, began = raw_socket(), time.time()
        for sent in range(50000 * 200):
            if sent % 10 == 0:
                time.sleep(max(0, began + sent / 50000 - time.time()))
            out.sendto(packets[sent % len(packets)], ("10.9.0.2", 0))

    net.attack(flood)
    for _ in range(8):
        producer.kill(), producer.wait()
        time.sleep(2)
        producer = net.start(0)
        took.append(wait(lambda: net.degree(0) > 0, 20))
    print(f"seconds to the first link after each restart (None: over 20): {took}")
    return any(seconds is None or seconds > 4 for seconds in took)


@case
def pins(net):
    """A hidden producer restarts while a stranger sends each of its two sentries 200,000 probes a second."""
    net.lay_out(loopback(5))
    net.hide(0, [1, 2])
    producer = net.start_all()[0]
    assert wait(lambda: net.degree(0) == 2, 20) is not None

    def flood():
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        out.bind((STRANGER, 0))
        udp_segment = 103
        out.setsockopt(socket.IPPROTO_UDP, udp_segment, 56)
        run, began = (bytes(56) if net.is_control else probe(net.members[3])) * 10, time.time()
        for sent in range(20000 * 330):
            while time.time() < began + sent / 20000:
                pass
            out.sendto(run, ("127.0.0.1", 7401)), out.sendto(run, ("127.0.0.1", 7402))

    net.attack(flood)
    took = []
    for _ in range(5):
        producer.kill(), producer.wait()
        time.sleep(2)
        producer = net.start(0)
        took.append(wait(lambda: net.degree(0) > 0, 60))
    print(f"seconds to the first link after each restart (None: over 60): {took}")
    return any(seconds is None or seconds > 4 for seconds in took)


@case
def rounding(net):
    """Node 1 runs with floats rounded towards zero, as under a host that has called `fesetround`."""
    (net.dir / "round.c").write_text("#include <fenv.h>\n__attribute__((constructor)) static void set(void) { fesetround(FE_TOWARDZERO); }")
    sh(f"cc -shared -fPIC -o {net.dir}/round.so {net.dir}/round.c -lm")
    net.lay_out(loopback(5))
    for node in range(5):
        net.start(node, ("env", f"LD_PRELOAD={net.dir}/round.so") if node == 1 and not net.is_control else ())
    assert wait(lambda: net.is_ready(0), 20) is not None
    time.sleep(3)
    for height in range(1, 4):
        net.publish(height, 8 << 20)
        time.sleep(2)
    cutters = [node for node in range(5) if "cut off for a bad piece" in net.log(node)]
    print(f"nodes that cut a peer off: {cutters}; blocks that node 1 stored: {net.log(1).count('stored a block')} of 3")
    return bool(cutters)


def split(net, can_confirm):
    """26 nodes are split in half for 11 minutes. Each half has a producer, which goes on taking its turns."""
    net.lay_out([f"127.0.{1 + node % 2}.{1 + node}:{7400 + node}" for node in range(26)], "--producers 2 --turn 1 --trusted --max-block-size 100000")
    for producer in (0, 1) if can_confirm else ():
        net.configure(producer, "publish_copies = 0")
    net.start_all()
    time.sleep(15)
    height, pool = 0, ThreadPoolExecutor(16)

    def run(seconds, when, reach=26, answer="202" if can_confirm else "201"):
        """Publishes a block a second. Returns whether one of the last has another reach, or a put another answer."""
        nonlocal height
        puts = []
        for _ in range(seconds):
            began = time.time()
            for node in (0, 1):
                net.curl(node, "/v1/position", "-m", "1", "-X", "PUT", "-H", "content-type: application/json", "-d", json.dumps({"height": height}))
            height += 1
            command = net.curl_command((height - 1) % 2, f"/v1/blocks/{height}", "-m", "12", "-w", " %{http_code}", "-XPUT", "-d", os.urandom(500).hex())
            puts.append(pool.submit(subprocess.run, command, capture_output=True, text=True))
            time.sleep(max(0, began + 1 - time.time()))
        last = [height - 3, height - 2]
        counts = [sum(f"stored a block height={one} " in net.log(node) for node in range(26)) for one in last]
        # A put may wait for 10 s, so the last ones are answered in the next phase.
        said = [put.result().stdout for put in puts[:-12]]
        answers = Counter("unconfirmed" if '"unconfirmed"' in text else text[-3:] for text in said)
        print(f"{when}: blocks {last} reached {counts} of 26 nodes; the puts got {dict(answers)}", flush=True)
        return counts != [reach] * 2 or answer is not None and bool(answers.keys() - {answer})

    before = run(10, "before")
    sh("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; "
       "add rule ip cut in ip saddr 127.0.1.0/24 ip daddr 127.0.2.0/24 drop; add rule ip cut in ip saddr 127.0.2.0/24 ip daddr 127.0.1.0/24 drop'")
    apart = run(30 if net.is_control else 660, "while split", 13, "202" if can_confirm else "unconfirmed")
    sh("nft delete table ip cut")
    return any([before, apart, run(60, "60 s after the heal", answer=None), run(60, "120 s after the heal")])


@case
def partition(net):
    """Neither half has a quorum of its producer's witnesses, so blocks spread and none is confirmed."""
    return split(net, can_confirm=False)


@case
def schism(net):
    """The producers have `publish_copies = 0`, and so no witnesses. So both halves take blocks."""
    return split(net, can_confirm=True)


@case
def gso(net):
    """Each node gets one probe from port 0, to which the kernel refuses to send."""
    net.lay_out(loopback(4))
    for node in range(4):
        net.configure(node, "uplink_mbit = 300")
    net.start_all()
    assert wait(lambda: net.is_ready(0), 20) is not None
    sends = lambda: int([line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")][1][4])

    def sends_per_block(heights):
        before = sends()
        for height in heights:
            net.publish(height, 8 << 20)
            time.sleep(1.5)
        return (sends() - before) // len(heights)

    sends_per_block(range(1, 4))
    before = sends_per_block(range(4, 10))
    for node in range(4):
        packet = ip_packet(STRANGER, 9 if net.is_control else 0, "127.0.0.1", 7400 + node, probe(net.members[(node + 1) % 4]))
        raw_socket().sendto(packet, ("127.0.0.1", 0))
    time.sleep(10)
    after = sends_per_block(range(10, 16))
    print(f"sends for a block: {before} before, {after} from 10 s after")
    return after > 2 * before


@case
def dns(net):
    """A hidden member starts while its sentries' name does not resolve. After 130 s it does."""
    hosts = net.dir / "hosts"
    hosts.write_text("127.0.0.1 localhost\n")
    sh(f"mount --bind {hosts} /etc/hosts")
    net.lay_out([f"127.0.0.1:{port}" for port in (7401, 7402, 7403, 7400)])
    net.hide(3, [1, 2], lambda address: address.replace("127.0.0.1", "sentry.invalid"))
    net.start_all()
    time.sleep(2 if net.is_control else 130)
    hosts.write_text("127.0.0.1 localhost\n127.0.0.1 sentry.invalid\n")
    took = wait(lambda: net.degree(3) > 0, 200)
    print(f"seconds from the name's return to the first link: {took}")
    return took is None or took > 60


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--control", action="store_true", help="play the same run without the fault")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--inside"])
    sh("ip link set lo up")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        net = Network(arguments.binary.resolve(), Path(directory), arguments.control)
        try:
            sys.exit(int(CASES[arguments.case](net)))
        finally:
            net.close()


if __name__ == "__main__":
    main()
