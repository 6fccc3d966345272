"""Wall clocks that jump, many closed NATs, an exact count of files, and a migration that is killed and followed by lost disks."""

import ctypes
import os
import struct
import subprocess
import time
from pathlib import Path

from chores import Marathon, Migration
from client import spawn
from operating import Operated
from paths import Internet
from story import PRODUCER

DAY = 86_400


class Patient(Operated):
    def expect_ready(self, name, nodes, seconds=15):
        end = time.time() + seconds
        while (unready := [node for node in nodes if self.call(node, "GET", "/readyz") != [200]]) and time.time() < end:
            time.sleep(0.2)
        self.expect(f"{name}: not ready after {seconds} s", [], unready)


class Steps(Patient):
    """There is no clock in the roster, so nothing may depend on wall clocks. They jump by days and decades, running and across restarts."""

    nodes, honest, first_loss = 8, range(8), 0.1

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", bed.work / "skew.so", Path(__file__).with_name("skew.c"), "-ldl"], check=True)
        for node in bed.nodes:
            (bed.work / f"skew-{node}").touch()
            self.set_clock(node, 0)
            bed.wrappers[node] = ["env", f"LD_PRELOAD={bed.work}/skew.so", f"SKEW_FILE={bed.work}/skew-{node}"]

    def set_clock(self, node, seconds):
        with open(self.bed.work / f"skew-{node}", "r+b") as file:
            file.write(struct.pack("q", round(seconds * 1e9)))
        self.journal.note("skew", node=node, seconds=seconds)

    def tell(self):
        self.flow(200_000, 0.5, self.sign, timed=True)
        time.sleep(5)
        for name, seconds, disk in [("a day back", -DAY, None), ("a century on", 36_500 * DAY, "intact"), ("right again", 0, "intact"),
                                    ("a day on", DAY, None), ("1970", 60 - time.time(), "empty"), ("right once more", 0, None)]:
            self.phase(name)
            for node in (nodes := (PRODUCER, 3, 6)):
                self.set_clock(node, seconds)
            if disk:
                self.kill(nodes)
                self.start(nodes, disk)
            time.sleep(10)
            self.expect_ready(name, self.honest, 5)
        self.stop_flow()
        time.sleep(5)


class Leaps(Steps):
    """Four producers go by a clock in the roster. Two of them and a relay are a day ahead for a while, and restart once it is mended."""

    SLOT, HEIGHTS, WRONG = 0.4, 210, (1, 2, 6)
    layout = {"producers": 4}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.genesis = round(time.time() + self.warm_up + 3)
        self.head += f"clock = {{ genesis_ms = {1000 * self.genesis}, slot_ms = {round(1000 * self.SLOT)} }}\n"
        self.write_roster()
        journal.note("clock", genesis=self.genesis, slot=self.SLOT, fastest=0)

    def produce(self):
        """Each turn is tried once, in its slot."""
        for height in range(1, self.HEIGHTS + 1):
            time.sleep(max(0, self.genesis + (height - 1) * self.SLOT - time.time()))
            block, self.newest.value = self.make(height, 20_000), height
            spawn(lambda height=height, block=block: self.statuses.update(
                {height: self.clients[(height - 1) % 4].put(height, block, why="publish", timed=False)}))

    def tell(self):
        self.statuses = {}
        producing = spawn(self.produce)
        time.sleep(12)
        for name, seconds in ("a day ahead", DAY), ("mended", 0):
            self.phase(name)
            for node in self.WRONG:
                self.set_clock(node, seconds)
            time.sleep(10)
        self.phase("restarted")
        for node in self.WRONG:
            self.kill([node])
            self.start([node])
            time.sleep(2)
        self.expect_ready("with true clocks", self.honest)
        self.phase("a producer is cut off")
        self.cut([3])
        time.sleep(5.2)
        turn = self.newest.value // 4 * 4 + 8
        self.expect("a producer that has been cut off for 5 s", [503, "not_ready"], self.call(3, "PUT", f"/v1/blocks/{turn}", b"x"))
        self.cut()
        producing.join()
        time.sleep(5)
        self.expect("the last forty turns", [201], sorted({self.statuses.get(self.HEIGHTS - back, 0) for back in range(40)}))


class Lags(Leaps):
    """A producer and a relay start with clocks that are a day behind, the relay with an empty disk. The clocks are mended while they run."""

    WRONG, is_keen = (2, 6), True

    def tell(self):
        self.statuses = {}
        producing = spawn(self.produce)
        time.sleep(25)
        self.phase("a day behind")
        self.kill(self.WRONG)
        for node, disk in zip(self.WRONG, ("intact", "empty")):
            self.set_clock(node, -DAY)
            self.start([node], disk)
        time.sleep(25)
        self.phase("mended")
        for node in self.WRONG:
            self.set_clock(node, 0)
        self.expect_ready("with true clocks", self.honest)
        producing.join()
        time.sleep(5)
        self.expect("the last forty turns", [201], sorted({self.statuses.get(self.HEIGHTS - back, 0) for back in range(40)}))


class ClosedNats(Internet):
    """Each node in `zones` is behind a NAT of its own that forwards no port, and draws its ports at random."""

    def addresses(self, node):
        return [f"{'198.18' if node in self.zones else '10.1'}.{node}.{self.last[node]}"]

    def give_address(self, node):
        subprocess.run([*self.wrappers[node], "sh", "-ec",
                        f"ip addr add 10.1.{node}.2/24 dev line; ip route replace default via 10.1.{node}.1"], check=True)

    def write_rules(self):
        public = lambda node: self.addresses(node)[0]
        chains = {
            "filter hook prerouting priority raw": [f"{match} ct zone set {zone}" for node, zone in self.zones.items()
                                                    for match in (f"ip saddr 10.1.{node}.2", f"ip daddr {public(node)}")],
            "filter hook forward priority filter": [f"numgen random mod 1000 < {round(1000 * self.links_now[0])} drop"],
            "nat hook postrouting priority srcnat": [f"ip saddr 10.1.{node}.2 snat ip to {public(node)} fully-random" for node in self.zones],
        }
        text = "".join(f"chain c{i} {{\ntype {kind};\n" + "\n".join(rules) + "\n}\n" for i, (kind, rules) in enumerate(chains.items()))
        subprocess.run(["nft", "-f", "-"], input=f"table inet paths\nflush table inet paths\ntable inet paths {{\n{text}}}\n", text=True, check=True)


class Nats(Patient):
    """The producer and two more of twelve are behind closed NATs. Those forget their mappings, and the three come back empty."""

    bed_kind, needs_namespaces, first_loss, warm_up, CLOSED = ClosedNats, True, 0.1, 15, (PRODUCER, 4, 7)

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        bed.zones = {node: 1 + node for node in self.CLOSED}
        for node, client in enumerate(self.clients):
            client.open = bed.inside(node, client.open)
            self.strip(node, "address")
            self.entries[node] = f'\naddress = "{bed.addresses(node)[0]}:7000"' + self.entries[node]
            bed.config(node).write_text(bed.config(node).read_text().replace(f"{bed.host(node)}:7001", "0.0.0.0:7000"))
        self.write_roster()

    def try_blocks(self, name):
        self.expect_ready(name, self.honest)
        height, block = self.next_block(200_000)
        self.expect(f"{name}: a put", 201, status := self.clients[PRODUCER].put(height, block, why="publish", timed=False))
        if status == 201:
            self.flow(200_000, 0.5, self.sign, timed=True)
            time.sleep(6)
            self.stop_flow()

    def tell(self):
        self.try_blocks("at first")
        self.phase("the NATs forget, and change their addresses")
        for node in self.CLOSED:
            self.bed.zones[node] += 100
            self.bed.last[node] += 1
        self.bed.write_rules()
        time.sleep(2)
        self.try_blocks("at new addresses")
        for name, nodes, disk in ("empty behind NAT", self.CLOSED, "empty"), ("the others restart", set(self.honest) - set(self.CLOSED), "intact"):
            self.phase(name)
            self.kill(nodes)
            self.start(nodes, disk)
            self.try_blocks(name)
        time.sleep(5)


class Walled(Nats):
    """The same with the producer and four more."""

    CLOSED = (PRODUCER, 2, 4, 7, 9)


class Census(Marathon):
    """A listing may count a file that goes and one that comes meanwhile. This counts by the kernel's ordered events."""

    MOVED_FROM, MOVED_TO, CREATE, DELETE = 0x40, 0x80, 0x100, 0x200

    def count(self, node):
        libc, names, most = ctypes.CDLL(None), set(), 0
        watch = libc.inotify_init()
        libc.inotify_add_watch(watch, bytes(self.bed.data(node) / "blocks"), self.MOVED_FROM | self.MOVED_TO | self.CREATE | self.DELETE)
        while events := os.read(watch, 1 << 16):
            while events:
                _, mask, _, length = struct.unpack_from("iIII", events)
                name, events = events[16:16 + length].rstrip(b"\0"), events[16 + length:]
                if name.isdigit():
                    (names.add if mask & (self.MOVED_TO | self.CREATE) else names.discard)(name)
                if len(names) > most:
                    self.journal.note("kept", node=node, most=160, files=(most := len(names)))

    def tell(self):
        for node in self.honest:
            spawn(self.count, node)
        time.sleep(1)
        while self.now() < 50:
            self.fill(10, 100)
        time.sleep(3)


class Lineage(Migration, Patient):
    """Nodes are killed at each step of the migration, by `strace`. The producer comes back empty, and then with a backup of the old release."""

    honest, hostile, lab_peers = range(8), [], {}

    def refuses_rivals(self, name, last):
        self.expect_ready(name, self.honest)
        for height, refusal in (last, 409), (last - 1, 409), (last - 100, 409), (21, 410):
            self.expect(f"{name}: other bytes at {height}", refusal, self.clients[PRODUCER].put(height, b"a rival", why="rival"))

    def tell(self):
        bed, older = self.bed, self.bed.binary
        self.fill(20, 2000)
        time.sleep(1)
        bed.back_up(PRODUCER)
        for _ in range(130):
            self.fill(1, 200_000)
            time.sleep(0.03)
        time.sleep(3)
        self.phase("killed while they migrate")
        self.kill(self.honest)
        bed.binary, last = self.newer, self.newest.value

        steps = [(file, call) for file in ("deliveries.log.new", "deliveries.mirror.new") for call in ("pwrite", "f(data)?sync", "rename")]
        for node, (file, call) in enumerate(steps, 1):
            trace = subprocess.run(["strace", "-f", "-P", bed.data(node) / file, "-e", f"inject=/^{call}:signal=KILL",
                                    "timeout", "3", bed.binary, "run", "--config", bed.config(node)], capture_output=True, text=True)
            self.expect(f"killed at {call} of {file}", [True, True], ["migrated" in trace.stderr, (bed.data(node) / file).exists()])
        self.start(self.honest[1:])
        self.start([PRODUCER], "empty")
        self.refuses_rivals("an empty producer", last)
        for node in self.honest[1:]:
            self.expect(f"the old blocks at {node}", [200], sorted({self.clients[node].get(last - back, why="migrated") for back in range(128)}))
        self.fill(3, 200_000)
        self.phase("a backup of the old release")
        self.kill([PRODUCER, 3])
        before = self.digest(3)
        refusal = subprocess.run(["timeout", "3", older, "run", "--config", bed.config(3)], capture_output=True)
        self.expect("the old release refuses the directory, and leaves it alone", [True, True],
                    [b"cannot use the data directory" in refusal.stderr and refusal.returncode != 0, before == self.digest(3)])
        self.start([3])
        self.start([PRODUCER], "old")
        self.refuses_rivals("an old producer", last + 3)
        self.fill(3, 200_000)
        time.sleep(8)


class Legacy(Lineage):
    """The old release confirms its last block on three disks of eight. All stop at once, and the other five are the first to start.

    The producer follows with an empty disk, and is given other bytes. With CONTROL=1 all eight get the last block.
    """

    HOLDERS = (PRODUCER, 1, 2)

    def tell(self):
        others = [node for node in self.honest if node not in self.HOLDERS]
        self.fill(10, 2000)
        time.sleep(1)
        self.cut(() if os.environ.get("CONTROL") else self.HOLDERS)
        self.fill(1, 2000)
        time.sleep(0.5)
        self.phase("the new release")
        self.kill(self.honest)
        self.cut()
        self.bed.binary = self.newer
        self.start(others)
        time.sleep(8)
        self.phase("the producer starts empty")
        self.start([PRODUCER], "empty")
        time.sleep(4)
        self.clients[PRODUCER].put(self.newest.value, b"a rival", why="rival")
        self.start(self.HOLDERS[1:])
        self.expect_ready("in the end", self.honest)
        self.fill(2, 2000)
        time.sleep(11)
