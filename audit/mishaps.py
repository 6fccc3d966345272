"""Clients that hang up, nodes that run out of descriptors, links that flap or lead only through a third node, and a height that is passed over."""

import os
import random
import resource
import shutil
import socket
import struct
import time
from contextlib import suppress

from client import spawn
from operating import Operated
from programme import MIB
from returns import SMALL
from story import PRODUCER
from testbed import LOSS


class Hangups(Operated):
    """The publisher's connection ends in mid-upload or before the answer, in every way that TCP has. Readers leave in mid-block."""

    first_loss = 0.2

    def send(self, node, request, linger_s, is_reset):
        with socket.create_connection((self.bed.host(node), 7002), timeout=15) as connection, suppress(OSError):
            connection.sendall(request)
            time.sleep(linger_s)
            if is_reset:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            else:
                connection.shutdown(socket.SHUT_WR)
                connection.recv(4096)

    def upload(self, height, block, is_chunked, share):
        head = f"PUT /v1/blocks/{height} HTTP/1.1\r\nHost: localhost\r\n"
        sent = block[:int(share * len(block))]
        if not is_chunked:
            return f"{head}Content-Length: {len(block)}\r\n\r\n".encode() + sent
        return f"{head}Transfer-Encoding: chunked\r\n\r\n{len(sent):x}\r\n".encode() + sent + b"\r\n" + b"0\r\n\r\n" * (share == 1)

    def leave_in_mid_block(self):
        if self.confirmed:
            height = random.choice(self.confirmed)[0]
            query = random.choice(["", f"?hash={self.hashes[height]}", "?hash=" + os.urandom(32).hex()])
            request = f"GET /v1/blocks/{height}{query} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
            with suppress(OSError):
                self.send(random.choice(self.honest), request * random.choice([1, 3]), random.choice([0, 0.003, 0.02]), True)

    def tell(self):
        self.every(0.03, self.leave_in_mid_block)
        for turn in range(48):
            if turn == 36:
                self.phase("the producer is killed too")
            is_chunked, is_reset, share = turn % 2, turn // 2 % 2, (0.5, 1 - 1e-9, 1)[turn // 4 % 3]
            height, block = self.next_block(random.choice([SMALL, 4 * MIB]))
            self.send(PRODUCER, self.upload(height, block, is_chunked, share), random.choice([0, 0.002, 0.01, 0.05]), is_reset)
            if turn >= 36 and turn % 3 == 2:
                self.kill([PRODUCER])
                self.start([PRODUCER])
            time.sleep(0.2)
            status = self.confirm(height, block)
            self.journal.note("hangup", node=PRODUCER, height=height, is_whole=share == 1, then=status)
        self.phase("afterwards")
        self.flow(8 * MIB, 2, timed=True)
        time.sleep(12)
        self.stop_flow()
        time.sleep(3)


class Squeeze(Operated):
    """Running nodes have next to no file descriptors left, and later lose their directory of blocks."""

    first_loss = 0.2

    def squeeze(self, nodes, seconds):
        """The limit wanders about what is in use, so that some connections and files open and others fail. Times are not owed meanwhile."""
        pids = [self.bed.processes[node].pid for node in nodes]
        limits, until = resource.prlimit(pids[0], resource.RLIMIT_NOFILE), time.time() + seconds
        for node in nodes:
            self.journal.note("pause", node=node)
        while time.time() < until:
            for pid in pids:
                used = {int(name) for name in os.listdir(f"/proc/{pid}/fd")}
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (min(set(range(len(used) + 1)) - used) + random.choice([0, 0, 1, 2]), limits[1]))
            time.sleep(0.05)
        for node, pid in zip(nodes, pids):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
            self.journal.note("resume", node=node)

    def insist(self, height, block, **labels):
        while self.confirm(height, block, may_fail=True, **labels) == 507:
            time.sleep(0.1)

    def read_old(self):
        if self.confirmed:
            for node in self.honest:
                spawn(lambda node=node: self.clients[node].get(random.choice(self.confirmed[-60:])[0], why="old"))

    def tell(self):
        self.flow(SMALL, 0.7, self.insist)
        self.every(0.3, self.read_old)
        time.sleep(5)
        for nodes in (1, 2, 3), (PRODUCER,), self.honest:
            self.phase(f"{len(nodes)} from node {nodes[0]} lack descriptors")
            self.squeeze(nodes, 10)
            time.sleep(8)
        self.phase("blocks are deleted")
        for file in self.bed.data(4).glob("blocks/*"):
            file.unlink(missing_ok=True)
        shutil.rmtree(self.bed.data(5) / "blocks", ignore_errors=True)
        lost = [height for height, _ in self.confirmed[-20:]]
        for node in 4, 5:
            for height in lost:
                self.clients[node].get(height, why="deleted")
        time.sleep(15)
        self.stop_flow()
        time.sleep(45)
        for node, what in (4, "the files"), (5, "their directory"):
            self.expect(f"60 s after {what} went", [200], sorted({self.clients[node].get(height, why="deleted") for height in lost}))


class Bridges(Operated):
    """No node is ever cut off from the rest for long, yet many pairs are. Who reaches whom is neither mutual nor transitive."""

    nodes, honest, first_loss, is_keen = 16, range(16), 0.1, False

    def sever(self, name, is_dead, seconds):
        self.phase(name)
        self.bed.set(LOSS, lambda a, b: 1e6 * (1 if is_dead(a, b) else self.first_loss))
        time.sleep(seconds)
        self.bed.set(LOSS, lambda a, b: 1e6 * self.first_loss)
        time.sleep(8)

    def tell(self):
        self.flow(SMALL, 1)
        time.sleep(4)
        self.sever("four hang on one bridge", lambda a, b: (a > 11) != (b > 11) and 11 not in (a, b), 25)
        self.sever("four hang in a line", lambda a, b: max(a, b) > 11 and abs(a - b) > 1, 25)
        self.sever("four hear all, and are heard by one", lambda a, b: a > 11 and b < 11, 25)
        self.phase("flapping")
        for seconds in 0.5, 1, 2, 3, 4, 4.5, 5, 5.5:
            self.cut((12, 13))
            time.sleep(seconds)
            self.cut()
            time.sleep(0.4)
        self.stop_flow()
        time.sleep(12)


class Passover(Operated):
    """Two puts are open when the producer loses its disk, and the first has reached two nodes that are now cut off. Both are repeated, the second first.

    `CONTROL=1` keeps the disk.
    """

    first_loss, HOLDERS = 0.1, (4, 8)

    def pass_over(self, name, blocks):
        self.phase(name)
        self.cut((PRODUCER, *self.HOLDERS))
        first = self.next_block(SMALL)
        spawn(lambda: self.clients[PRODUCER].put(*first, why="publish", timed=False))
        time.sleep(2)
        self.kill([PRODUCER])
        self.cut(self.HOLDERS)
        self.start([PRODUCER], "intact" if os.environ.get("CONTROL") else "empty")
        self.fill(blocks, 2000)
        self.cut()
        time.sleep(8)
        self.confirm(*first, why="again")

    def tell(self):
        self.fill(5, SMALL)
        time.sleep(1)
        self.pass_over("the holders return soon", 1)
        self.pass_over("the holders return after a window", 170)
        time.sleep(10)
