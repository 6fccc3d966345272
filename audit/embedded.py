"""The libraries, as processes of embedder/. EMBEDDER in the environment names its binary."""

import json
import os
import subprocess
import time

from blake3 import blake3

from operating import Operated
from programme import MIB
from story import PRODUCER
from testbed import die_with_parent

ARCHIVIST, SPOILT, REFUSER, LAGGARD, LAST = range(1, 6)


class Embedded(Operated):
    """Transports fetch by name past judges, positions, rivals, restarts and damaged archives. Then two messengers talk."""

    nodes, honest = 6, []

    def launch(self, node, role="transport", argument=None):
        bed = self.bed
        self.archive(node).mkdir(exist_ok=True)
        command = [os.environ["EMBEDDER"], role, bed.config(node).with_name("node.key"), self.roster, f"{bed.host(node)}:7001"]
        self.hosts[node] = subprocess.Popen([*command, argument or self.archive(node)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                            text=True, preexec_fn=die_with_parent)

    def stop(self):
        while self.hosts:
            _, host = self.hosts.popitem()
            host.kill()
            host.wait()

    def archive(self, node):
        return self.bed.data(node).with_name("archive")

    def say(self, node, *words):
        print(*words, file=self.hosts[node].stdin, flush=True)
        return json.loads(self.hosts[node].stdout.readline())

    def propose(self, height, how="publish"):
        (file := self.bed.work / "block").write_bytes(block := self.contents(2 * MIB))
        self.expect(f"{how} {height}", hash := blake3(block).hexdigest(), self.say(PRODUCER, how, height, file))
        return height, hash

    def fetch(self, name, node, block, is_held=True):
        began, answer = time.time(), self.say(node, "fetch", *block)
        if answer == "found":
            answer = blake3((self.archive(node) / f"{block[1]}.bytes").read_bytes()).hexdigest()
        self.journal.note("fetched", name=name, took=time.time() - began, got=answer, expected=block[1] if is_held else "NotFound")

    def transports(self):
        for node in self.bed.nodes:
            self.launch(node, "refuser" if node == REFUSER else "transport")
            self.say(node, "position", 0 if node == LAGGARD else 99)
        time.sleep(6)
        blocks = [self.propose(height) for height in range(100, 104)]
        for node in ARCHIVIST, SPOILT:
            for block in blocks:
                self.fetch("a block that is coming", node, block)
        self.fetch("past a judge that ignores it", REFUSER, blocks[0])
        self.fetch("far beyond the position", LAGGARD, blocks[0])
        rival = self.propose(103, "rival")
        self.fetch("a rival", ARCHIVIST, rival)
        self.fetch("a block that nobody signed", LAST, (100, "00" * 32), is_held=False)
        self.stop()

        # Now only archives have the blocks, and their producer has left the roster.
        self.strip(PRODUCER, "producer", "generators")
        self.entries[LAST] = self.producer_entry(LAST)
        self.write_roster(PRODUCER)
        for (_, hash), kind, share in zip(blocks[1:], ("bytes", "proof", "proof"), (0.5, 0.001, 0.9)):
            content = bytearray((file := self.archive(SPOILT) / f"{hash}.{kind}").read_bytes())
            content[int(share * len(content))] ^= 1
            file.write_bytes(content)
        for node in SPOILT, REFUSER, LAGGARD, LAST:
            self.launch(node)
        time.sleep(5)
        for block in blocks[1:]:
            self.fetch("from a damaged archive", LAST, block, is_held=False)
        self.launch(ARCHIVIST)
        time.sleep(5)
        for block in [*blocks, rival]:
            self.fetch("from an archive, after its producer has left", LAST, block)
        self.expect("nobody is cut off", 0, sum(self.say(node, "cut-offs") for node in self.hosts))
        self.stop()

    def producer_entry(self, node):
        words = "keygen", "--existing", self.bed.config(node).with_name("node.key"), "--producer", "--address", f"{self.bed.host(node)}:7000"
        return subprocess.check_output([self.bed.binary, *words], text=True).split("[[member]]")[1]

    def messengers(self, loss, quota, *sending):
        """A clean path goes past the wire, so that no queue of ours drops a burst."""
        self.bed.loss(loss)
        for node, peer in (0, 1), (1, 0):
            self.launch(node, "messenger", str(quota))
            self.say(node, "peer", peer, f"{self.bed.host(peer)}:{7000 if loss else 7001}")
        time.sleep(4)
        self.expect("a message of 1,175 bytes is refused", [], self.say(0, "send", 1, 1, 0, 1175))
        began, taken = time.time(), self.say(0, "send", *sending, 1174)
        seconds = time.time() - began
        time.sleep(1.5)
        self.journal.note("messages", loss=loss, quota=quota, sending=sending, seconds=seconds, taken=taken, got=self.say(1, "got"))
        self.stop()

    def play(self):
        self.hosts = {}
        self.journal.note("setup", programme="embedded", keys=self.bed.keys, honest=[], hostile=[])
        self.journal.note("zero", at=time.time())
        self.launch(PRODUCER, "sift")
        self.expect("sifting drops the newcomer that is bad or clashes", [[], *[[LAST]] * 4], json.loads(self.hosts[PRODUCER].stdout.readline()))
        self.stop()
        self.messengers(0.3, 1000, 1000, 5, 9)
        self.messengers(0.3, 100, 40, 10, 50)
        self.messengers(0, 3000, 300, 10, 9)
        self.messengers(0, 3000, 3, 3000, 1500)
        self.bed.loss(0.2)
        self.transports()
        self.journal.note("told")
        self.journal.note("end")
