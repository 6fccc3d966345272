"""What an operator and a client do now and then: cancel, explain, change producers, fall far behind, and leave an old release."""

import http.client
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import time

from blake3 import blake3

from client import events, spawn
from operating import Operated
from programme import MIB
from story import PRODUCER
from testbed import DELAY


class Marathon(Operated):
    """Tiny blocks on short links, until every log has forgotten its beginning. One node follows, and one is away for 125 blocks."""

    nodes, honest, first_loss, FOLLOWER = 6, range(6), 0, 5
    layout = {"has_tail": False}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        bed.set(DELAY, lambda a, b: 200)
        self.write_roster(self.FOLLOWER)
        for member in 1, 2:
            self.pin(self.FOLLOWER, member)

    def stalled_reader(self, node):
        connection = http.client.HTTPConnection(self.bed.host(node), 7002)
        connection.sock = socket.socket()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        connection.sock.settimeout(3)
        connection.sock.connect((self.bed.host(node), 7002))
        connection.request("GET", "/v1/deliveries")
        return connection.getresponse()

    def tell(self):
        self.every(0.3, lambda: [self.note_kept(node, most=160) for node in self.honest])
        self.fill(3, 100)
        time.sleep(1)
        first, stalled = next(events(self.clients[3].open("GET", "/v1/deliveries")))["cursor"], self.stalled_reader(3)
        stalled_at = time.time()
        self.phase("away")
        self.kill([4])
        self.fill(125, 100)
        self.start([4])
        time.sleep(6)
        self.expect("a node that was away for 125 blocks has them all", 128, self.status(4)["seq"])
        self.phase("as fast as they are confirmed")
        self.fill(4200, 100)
        time.sleep(3)
        self.expect("a cursor that is over 4,096 records old", [410, "cursor_too_old"], self.call(3, "GET", f"/v1/deliveries?after={first}"))
        read, last = [], self.status(3)["seq"]
        try:
            for event in events(stalled):
                read.append(event)
                if event.get("seq") == last:
                    break
        except (OSError, http.client.HTTPException):
            pass
        counted = [event["seq"] for event in read if "seq" in event]
        self.expect("a reader that stalled skips nothing", True, counted == list(range(1, len(counted) + 1)))
        # A connection that is unread for a minute is closed, so an error may come only when the reader resumes.
        is_refused = lambda: self.call(3, "GET", f"/v1/deliveries?after={read[-1]['cursor']}") == [410, "cursor_too_old"]
        was_closed = lambda: time.time() > stalled_at + 60 and is_refused()
        self.expect("it gets everything, or an error", True, len(counted) == last or read[-1]["event"] == "error" or was_closed())
        self.kill([3])
        self.start([3])
        time.sleep(5)
        self.expect("the same cursor after a restart", [410, "cursor_too_old"], self.call(3, "GET", f"/v1/deliveries?after={first}"))


class Chores(Operated):
    """Blocks are cancelled in flight, a late one is explained, and a producer reaches too few members."""

    nodes, honest, first_loss, FOLLOWERS = 8, range(8), 0.1, (6, 7)
    unprompted = [3, 4, 5]  # Each cancels a block, and is then ready without it.

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        self.write_roster(*self.FOLLOWERS)
        for follower in self.FOLLOWERS:
            for member in PRODUCER, 1:
                self.pin(follower, member)

    def count(self, metric, node):
        lines = [line.split() for line in self.clients[node].ask("GET", "/metrics")[1].decode().splitlines()]
        value, = (float(line[1]) for line in lines if line[0] == f"rhizome_{metric}")
        return value

    def cancel(self, node, asker, loss):
        """At 20 Mbit/s the block takes four seconds, and it is cancelled in the first. The wire cannot tell pieces from padding,
        so they are counted by the node's word."""
        self.phase(f"node {node} cancels")
        self.bed.throttle(20, [node])
        self.bed.loss(loss)
        height, block = self.next_block(8 * MIB)
        put = spawn(lambda: self.clients[PRODUCER].put(height, block, why="publish", timed=False))
        time.sleep(0.9)
        self.expect("cancel", [204], self.call(node, "POST", f"/v1/blocks/{height}/cancel", json.dumps({"hash": self.hashes[height]})))
        time.sleep(1)
        taken = lambda: sum(self.count(f'received_bytes_total{{kind="{kind}"}}', node) for kind in ("innovative", "surplus")) / 1000
        moved = lambda: taken() + sum(self.count(f"{metric}_total", node) for metric in ("dropped_pieces", "pieces_relayed", "pieces_produced"))
        before = moved()
        time.sleep(2)
        self.journal.note("cancelled", node=node, height=height, loss=loss, pieces=moved() - before)
        self.bed.throttle(300, [node])
        self.bed.loss(self.first_loss)
        time.sleep(3)
        if node != PRODUCER:
            self.expect("a cancelled block is neither fetched nor denied", [503, "not_ready"], self.call(node, "GET", f"/v1/blocks/{height}"))
        self.clients[asker].get(height, self.hashes[height])
        put.join()

    def await_everywhere(self, height):
        """Waits until every node has a block, for at most the 60 s of `catch-up`."""
        until = time.time() + 60
        for client in self.clients:
            while client.ask("GET", f"/v1/blocks/{height}")[0] != 200 and time.time() < until:
                time.sleep(0.2)

    def put_among(self, name, side):
        self.phase(name)
        self.cut([PRODUCER, *side])
        height, block = self.next_block(200_000)
        self.expect(name, 503, self.clients[PRODUCER].put(height, block, why="publish", timed=False))
        self.cut()
        self.confirm(height, block)
        time.sleep(4)

    def tell(self):
        bed, api = self.bed, lambda node: ("--api", f"{self.bed.host(node)}:7002")
        self.fill(4, 8 * MIB)
        time.sleep(2)
        self.phase("a late block")
        bed.throttle(20, [2])
        self.fill(1, 8 * MIB)
        time.sleep(10)
        bed.throttle(300, [2])
        self.kill([2])
        self.start([2])
        time.sleep(4)
        self.expect("the trace of a late block, after a restart", [200], self.call(2, "GET", "/v1/trace/5"))
        self.expect("and its explanation", 0, self.command("explain", 5, *api(2)))
        with open("/dev/full", "w") as full:
            watch = subprocess.run([bed.binary, "watch", "--count", "1", *api(3)], stdout=full, stderr=subprocess.DEVNULL, timeout=20)
        self.expect("`watch` fails if it cannot write", True, watch.returncode != 0)

        for node in self.unprompted:
            self.cancel(node, asker=node, loss=0.3)
        self.put_among("only followers are in reach", self.FOLLOWERS)
        self.put_among("one member and the followers are in reach", [2, *self.FOLLOWERS])
        self.kill([PRODUCER])
        bed.config(PRODUCER).write_text("publish_quorum = 3\npublish_copies = 5\n" + bed.config(PRODUCER).read_text())
        self.cut([PRODUCER, 2, 3, *self.FOLLOWERS])
        self.start([PRODUCER])
        time.sleep(6)
        self.expect("two members and the followers are no quorum", [503, "not_ready"], self.call(PRODUCER, "PUT", "/v1/blocks/999", b"x"))
        self.cut()
        time.sleep(5)
        self.put_among("five copies are wanted, and one member is in reach", [2])
        self.cancel(PRODUCER, asker=4, loss=0.1)
        # The 201 needed only five copies, and the final reading takes no `fetching` for an answer.
        self.await_everywhere(self.newest.value)


class Hindsight(Operated):
    """Two blocks are late at one node within a minute, and it is killed. `CONTROL=1` stops it cleanly."""

    nodes, honest, first_loss, SLOW = 5, range(5), 0.1, 2

    def tell(self):
        self.bed.throttle(20, [self.SLOW])
        for _ in range(2):
            self.fill(1, 8 * MIB)
            time.sleep(12)
        self.bed.kill(self.SLOW, signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
        self.start([self.SLOW])
        time.sleep(4)
        for height in 1, 2:
            self.expect(f"the trace of late block {height}", [200], self.call(self.SLOW, "GET", f"/v1/trace/{height}"))


class Terms(Operated):
    """A sole producer's key is replaced, a second producer is added and the first retired, while a node is away. A polluter is forgiven."""

    AWAY, POLLUTER = 7, 9
    TERMS = {0: (1, 14), 1: (15, 34), 2: (25, 1 << 40)}
    nodes, honest, hostile, layout, first_loss = 10, range(9), [POLLUTER], {"producers": 3, "has_tail": False}, 0.1
    lab_peers = {POLLUTER: ["--kind", "polluter"]}

    def __init__(self, bed, journal):
        super().__init__(bed, journal)
        bed.set(DELAY, lambda a, b: 10_000)
        self.position, self.as_producers = multiprocessing.Value("q", 0, lock=False), list(self.entries)
        for client in self.clients:
            client.position = self.position
        for node in 1, 2:
            self.strip(node, "producer", "generators")
        self.write_roster()

    def reload(self, *without):
        self.write_roster(*without)
        for node in set(self.honest) & set(self.bed.processes):
            self.expect(f"node {node} reloads", [200], self.call(node, "POST", "/v1/roster/reload"))

    def take_turns(self, count, size=2000):
        """Every key is offered each height. One signs it, and in its term."""
        for _ in range(count):
            height, block = self.next_block(size)
            self.position.value, signers = height - 1, []
            for node in self.TERMS:
                if self.call(node, "PUT", f"/v1/blocks/{height}", block) != [403, "not_producer"]:
                    signers.append(node)
                    self.put_until_answered(node, height, block, why="publish", timed=False)
            self.expect(f"height {height} has one producer", [True], [self.TERMS[node][0] <= height <= self.TERMS[node][1] for node in signers])

    def has_cut_off(self, node):
        return self.bed.keys[self.POLLUTER] in [peer["key"] for peer in self.peers(node)["cut_off"]]

    def tell(self):
        self.take_turns(10, MIB)
        time.sleep(1)
        self.phase("terms")
        self.kill([self.AWAY, self.POLLUTER])
        for node, (first, last) in self.TERMS.items():
            self.entries[node] = f"\nfirst_height = {first}" + f"\nlast_height = {last}" * (node < 2) + self.as_producers[node]
        self.reload()
        self.take_turns(165)
        self.phase("the old entries are deleted")
        time.sleep(1)
        for node in 0, 1:
            self.strip(node, "producer", "generators", "first_height", "last_height")
        self.reload(self.POLLUTER)
        self.reload()
        victim = next(node for node in self.honest if node > 2 and self.has_cut_off(node))
        wiped = 8 if victim != 8 else 6
        self.kill([victim, wiped])
        self.start([victim, self.AWAY])
        self.start([wiped], "empty")
        time.sleep(6)
        self.expect("a cut-off outlasts the roster and a restart", True, self.has_cut_off(victim))
        self.expect("lift", 0, self.command("lift", self.bed.keys[self.POLLUTER], "--api", f"{self.bed.host(victim)}:7002"))
        self.kill([victim])
        self.start([victim])
        self.take_turns(5)
        time.sleep(6)
        self.expect("a lift outlasts a restart", (False, True), (self.has_cut_off(victim), self.status(victim)["ready"]))


class Migration(Operated):
    """A whole network leaves an older release at once. Its logs have deliveries, a gap and cut-offs."""

    AWAY, POLLUTER = 5, 7
    nodes, honest, hostile, first_loss = 8, range(7), [POLLUTER], 0.1
    lab_peers = {POLLUTER: ["--kind", "polluter"]}

    def __init__(self, bed, journal, newer):
        super().__init__(bed, journal)
        bed.set(DELAY, lambda a, b: 5000)
        self.newer = newer

    def digest(self, node):
        return {file: blake3(file.read_bytes()).digest() for file in self.bed.data(node).rglob("*") if file.is_file()}

    def cut_offs(self):
        return [sorted(peer["key"] for peer in self.peers(node)["cut_off"]) for node in self.honest]

    def tell(self):
        bed = self.bed
        self.fill(6, MIB)
        time.sleep(1)
        self.kill([self.AWAY, self.POLLUTER])
        for _ in range(150):
            self.fill(1, 2000)
            time.sleep(0.03)
        self.start([self.AWAY])
        time.sleep(12)
        self.fill(2, 8 * MIB)
        time.sleep(3)
        cut_offs, last = self.cut_offs(), self.newest.value
        if self.command("peer", "--help") == 0:  # Release 0.1.0 has no polluter to play.
            self.expect("the old release has cut the polluter off", True, any(cut_offs))
        held = [[height for height in range(last - 63, last + 1) if self.call(node, "GET", f"/v1/blocks/{height}") == [200]] for node in self.honest]
        self.expect("the old release has left most nodes with 64 blocks", True, sum(len(some) == 64 for some in held) > len(held) / 2)
        self.phase("the new release")
        for node in self.honest:
            bed.kill(node, signal.SIGTERM if node % 2 else signal.SIGKILL)
        bed.binary, is_retired = self.newer, False
        for node in self.honest:
            before = self.digest(node)
            check = subprocess.run([bed.binary, "config", "check", "--config", bed.config(node)], capture_output=True, text=True)
            self.journal.note("checked", node=node, said=check.stdout + check.stderr)
            self.expect(f"`config check` of {node} passes and changes nothing", [0, True], [check.returncode, before == self.digest(node)])
            is_retired |= "from format 1" in check.stdout
        self.start(self.honest)
        time.sleep(6)
        self.expect("cut-offs are kept", cut_offs, self.cut_offs())
        self.expect("an old height is not signed again", 410 if is_retired else 409, self.put_until_answered(PRODUCER, last, b"a rival", why="rival"))
        for node in self.honest:
            statuses = {self.clients[node].get(height, why="migrated") for height in held[node]}
            self.expect(f"the old blocks at {node}", [200] * bool(held[node]), sorted(statuses))
        self.fill(3, 8 * MIB)
        self.kill([3])
        self.start([3], "empty")
        time.sleep(8)
        for node in self.honest:
            self.expect(f"a new block at {node}", 200, self.clients[node].get(last + 3, why="migrated"))
        if not is_retired:
            self.expect("an old block at a node that came back empty", 200, self.clients[3].get(last - 50, why="migrated"))
