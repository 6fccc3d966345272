"""Strangers without a key, a third of the seats hostile, neighbours whose receipts are false, and a producer that runs ahead."""

import json
import multiprocessing
import os
import random
import resource
import select
import socket
import struct
import subprocess
import time
import tomllib

from blake3 import blake3

from client import spawn
from operating import TOKEN, Operated
from programme import MIB
from story import PRODUCER

UDP_SEGMENT, IP_HEADERS = 103, 28


class Strangers(Operated):
    """Somebody who has the roster, and can read the wire, sends one node all that it can make up or has overheard."""

    nodes, honest, first_loss, warm_up, needs_namespaces = 10, range(9), 0.2, 12, True
    VICTIM, GUARDED, FLOODER = 1, 9, "127.0.9.2"

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        shared = tomllib.loads(self.head)
        self.network = blake3(struct.pack("<I", shared["mtu"]) + shared["network"].encode(), derive_key_context="rhizome v1 network id").digest()
        self.link_keys = [bytes.fromhex(member["link_key"]) for member in self.members]
        self.target, self.mark = (bed.host(self.VICTIM), 7001), os.urandom(12)
        bed.config(self.GUARDED).with_name("token").write_text(TOKEN)
        self.add(self.GUARDED, 'api_token_file = "token"\n')
        bed.wrappers[self.GUARDED] = ["env", "RHIZOME_LOG=trace"]
        bed.wrappers[PRODUCER] = ["env", "RHIZOME_LOG=debug"]
        self.secrets = {"the token": TOKEN.encode(), "a block's bytes": self.mark}
        for node in PRODUCER, self.VICTIM, self.GUARDED:
            secret = bytes.fromhex(tomllib.loads(bed.config(node).with_name("node.key").read_text())["secret"])
            self.secrets[f"the secret of {node}"] = secret
            for use in "signing key", "link key", "trapdoor seed":
                self.secrets[f"the {use} of {node}"] = blake3(secret, derive_key_context=f"rhizome v1 {use}").digest()

    def contents(self, size):
        """Every kilobyte has a mark by which it would be known on the wire."""
        block = bytearray(super().contents(size))
        for i, byte in enumerate(self.mark):
            block[i::1024] = bytes([byte]) * len(block[i::1024])
        return bytes(block)

    def search(self, place, data, control=False):
        forms = lambda secret: (secret, secret.hex().encode(), str(list(secret)).encode()[1:-1])
        found = [name for name, secret in self.secrets.items() if any(form in data for form in forms(secret))]
        self.journal.note("searched", place=place, size=len(data), found=found, control=control)

    def overhear(self, seconds):
        """All packets on the wire and to the APIs, as far as one thread can keep up."""
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)) as tap:
            until = time.time() + seconds
            tap.settimeout(1)
            while time.time() < until:
                self.overheard.append(tap.recv(1 << 16))

    def probe(self, sender):
        return b"\x01\x04" + self.network[:6] + self.link_keys[sender] + os.urandom(16)

    def initiation(self, sender):
        message = os.urandom(58)
        mac = blake3(b"mac1" + self.link_keys[self.VICTIM] + self.link_keys[sender] + message, key=self.network).digest(16)
        return b"\x03\x04" + self.network[:6] + self.link_keys[sender] + message + mac + bytes(16)

    def send_each(self, name, datagrams):
        """Each datagram leaves by a port of its own, so that each reply has one cause."""
        sockets, poll = {}, select.poll()
        for datagram in datagrams:
            sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            sender.bind(("127.0.9.1", 0))
            sender.sendto(datagram, self.target)
            sockets[sender.fileno()] = sender, len(datagram), []
            poll.register(sender, select.POLLIN)
        until = time.time() + 2.5
        while time.time() < until:
            for fd, _ in poll.poll(100):
                sockets[fd][2].append(len(sockets[fd][0].recv(1 << 16)))
        self.journal.note("replies", name=name, sizes=[(size, replies) for _, size, replies in sockets.values()])
        for sender, _, _ in sockets.values():
            sender.close()

    def flood(self, name, make, mbit, seconds):
        """The kernel counts the replies."""
        self.phase(name)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip count\ndelete table ip count\n"
                       f"table ip count {{ chain out {{ type filter hook input priority 0; ip daddr {self.FLOODER} counter drop; }}\n}}\n")
        runs = [b"".join(make(random.randrange(2, self.nodes)) for _ in range(50)) for _ in range(200)]
        size, sent, began = len(runs[0]) // 50, 0, time.time()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind((self.FLOODER, 0))
            sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, size)
            while time.time() < began + seconds:
                sender.sendto(random.choice(runs), self.target)
                sent += 50 * (size + IP_HEADERS)
                if (ahead := began + sent * 8 / (mbit * 1e6) - time.time()) > 0:
                    time.sleep(ahead)
        rules = json.loads(subprocess.check_output(["nft", "-j", "list", "table", "ip", "count"]))["nftables"]
        counter = next(part["counter"] for part in rules[-1]["rule"]["expr"] if "counter" in part)
        self.journal.note("flood", name=name, seconds=time.time() - began, sent=sent, replied=counter["bytes"])

    def tell(self):
        bed, self.overheard = self.bed, []
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.flow(MIB, 1)
        tap = spawn(self.overhear, 5)
        self.kill(restarted := (2, 3, 4))
        self.start(restarted)
        tap.join()
        udp = [packet for packet in self.overheard if packet[9] == socket.IPPROTO_UDP]
        self.search("the wire", b"".join(udp))
        self.search("the API's own traffic", b"".join(packet for packet in self.overheard if packet[9] == socket.IPPROTO_TCP), control=True)
        to_victim = [packet[IP_HEADERS:][:1472] for packet in udp if packet[16:20] == socket.inet_aton(self.target[0]) and packet[22:24] == struct.pack(">H", 7001)]
        self.overheard = udp = None
        self.flow(8 * MIB, 2, timed=True)
        by_kind = {kind: [datagram for datagram in to_victim if datagram[0] == kind] for kind in range(256)}
        self.send_each("overheard", [datagram for some in by_kind.values() for datagram in some[:30] + some[30:][-30:]])
        self.send_each("noise", [b""] + [bytes([kind]) + os.urandom(size) for kind in [*range(12), 64, 65, 127, 255]
                                         for size in (0, 1, 7, 23, 24, 32, 50, 53, 55, 73, 129, 1471, 8000)])
        self.send_each("made up", [make(sender)[:size] for make in (self.probe, self.initiation) for sender in bed.nodes
                                   for size in (55, 129, *[999] * 12)])
        self.flood("a flood of probes", self.probe, 60, 6)
        self.flood("a flood of initiations", self.initiation, 25, 12)
        self.phase("calm again")
        time.sleep(4)
        self.stop_flow()
        time.sleep(2)
        for node, token in (PRODUCER, {}), (self.VICTIM, {}), (self.GUARDED, {"Authorization": f"Bearer {TOKEN}"}):
            paths = "/v1/status", "/v1/peers", "/metrics", "/v1/trace", "/v1/blocks/0", "/openapi.json"
            self.search(f"the API of {node}", b"".join(self.clients[node].open("GET", path, headers=token).read() for path in paths))
            self.search(f"the log of {node}", (bed.out / f"node-{node}.log").read_bytes())
            self.search(f"the files of {node}", b"".join(file.read_bytes() for file in bed.data(node).rglob("*")
                                                         if file.is_file() and file.parent.name != "blocks"))
        (bed.out / f"node-{self.GUARDED}.log").write_bytes(b"")
        config = bed.config(self.GUARDED)
        for file in config.with_name("node.key"), config.with_name("token"):
            for words in (["config", "check", "--config", file], ["config", "check", "--config", config, "--api-token-file", file],
                          ["keygen", "--existing", file], ["init", "--dir", bed.work / "unused", "--addresses", file], ["explain", "1", "--from", file]):
                said = subprocess.run([bed.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=20).stdout
                self.search(f"`rhizome {words[0]} {words[-2]} {file.name}`", said)


class Bestiary(Operated):
    """Five seats of fifteen are hostile, and change their ways every ten seconds. Those that are cut off for good come last."""

    nodes, honest, hostile, first_loss, warm_up = 15, range(10), list(range(10, 15)), 0.2, 15
    lab_peers = dict.fromkeys(hostile, ["--kind", "observer"])
    ROUNDS = ["withholder slow teaser swallower turncoat", "lure sinkhole undercutter flapper rank-liar",
              "burden half-burden age-liar loss-liar queue-liar", "far-liar miser swinger choker dialler",
              "replayer spoofer query-replayer unmixable useless", "misbinder forger glutton pesterer flooder",
              "polluter rare-polluter last-polluter surplus-polluter canceller"]

    def tell(self):
        self.flow(8 * MIB, 2, timed=True)
        time.sleep(5)
        for kinds in self.ROUNDS:
            self.kill(self.hostile)
            self.phase(kinds)
            self.bed.lab_peers.update({node: ["--kind", kind] for node, kind in zip(self.hostile, kinds.split())})
            self.start(self.hostile)
            time.sleep(10)
        self.kill([4])
        self.start([4], "empty")
        time.sleep(6)
        self.stop_flow()
        time.sleep(20)


class Receipts(Operated):
    """For one block the producer reaches only two members that give receipts and store nothing. Then it loses its disk."""

    nodes, honest, hostile, first_loss = 8, range(6), [6, 7], 0.1
    lab_peers = dict.fromkeys(hostile, ["--kind", "observer"])

    def tell(self):
        self.fill(3, 200_000)
        time.sleep(1)
        self.phase("among liars")
        self.cut([PRODUCER, *self.hostile])
        self.clients[PRODUCER].put(*self.next_block(200_000), why="publish", timed=False)
        self.kill([PRODUCER, *self.hostile])
        self.cut()
        self.start([PRODUCER], "empty")
        time.sleep(12)


class Trusting(Operated):
    """One of four producers signs 150 of its future turns. All are given the position, but for a plain relay and a follower.
    Then a hidden member restarts behind its sentries, and is given 0."""

    RUSHER, RELAY, HIDDEN, FOLLOWER = 3, 7, 10, 11
    honest, hostile, layout, first_loss = [0, 1, 2, *range(4, 12)], [RUSHER], {"producers": 4}, 0.1

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.position, self.hidden_position = (multiprocessing.Value("q", 0, lock=False) for _ in range(2))
        for node in set(bed.nodes) - {self.RELAY, self.FOLLOWER}:
            self.clients[node].position = self.hidden_position if node == self.HIDDEN else self.position
        self.add(self.RUSHER, "publish_quorum = 1\npublish_copies = 0\n")
        self.strip(self.HIDDEN, "address")
        self.write_roster(self.FOLLOWER)
        for pair in (self.HIDDEN, 4), (self.HIDDEN, 5), (self.FOLLOWER, 8), (self.FOLLOWER, 9):
            self.pin(*pair)

    def height_at(self, count):
        return count + (count - 1) // 3

    def owner(self, height):
        return (height - 1) % 4

    def advance(self, count, tells_hidden=True):
        for _ in range(count):
            self.position.value = self.height_at(self.newest.value)
            self.hidden_position.value = self.position.value * tells_hidden
            self.fill(1, 2000)

    def tell(self):
        self.advance(10)
        self.phase("a producer runs ahead")
        for height in range(20, 620, 4):
            self.clients[self.RUSHER].ask("PUT", "/v1/position", json.dumps({"height": height - 1}))
            self.put_until_answered(self.RUSHER, height, self.make(height, 2000, hostile=True), why="hostile")
        time.sleep(12)
        self.advance(20)
        self.phase("restarts")
        self.kill([self.RELAY, self.HIDDEN])
        self.advance(30, tells_hidden=False)
        self.start([self.RELAY, self.HIDDEN])
        time.sleep(14)
        self.advance(10, tells_hidden=False)
        time.sleep(48)
