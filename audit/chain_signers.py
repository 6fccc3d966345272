"""The remote signers of `chains.py`: their faults, and a tap that writes down what they are asked and what they answer."""

import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import tomllib
from contextlib import suppress

from client import Journal, spawn
from testbed import Testbed, die_with_parent

# Where docs/protocol.md puts them in a header.
HEIGHT, HASH = slice(64, 72), slice(123, 155)


class Signer:
    """Runs `rhizome signer` for one node, and kills or pauses it for as long as `is_struck` is set."""

    def __init__(self, bed: Testbed, journal: Journal, node: int, seed: float) -> None:
        self.bed, self.journal, self.node, self.dice = bed, journal, node, random.Random(seed)
        self.home = bed.config(node).parent
        self.command = [bed.binary, "signer", "--roster", "../roster.toml", "--record", "signer.record"]
        self.terms: list[str] = []
        self.signed: list[bytes] = []
        self.is_struck, self.is_asked = threading.Event(), threading.Event()
        subprocess.run([*self.command, "--init", "0"], cwd=self.home, check=True, capture_output=True)
        bed.config(node).write_text(f'signer = "unix:{self.home}/tap"\n{bed.config(node).read_text()}')
        self.add_key(1)

    def add_key(self, first_height: int) -> None:
        keygen = [self.bed.binary, "keygen", "--signer", "--out", f"signer-{len(self.terms)}", "--first-height", str(first_height)]
        key = tomllib.loads(subprocess.check_output(keygen, cwd=self.home, text=True))["signers"][0]["key"]
        self.journal.note("signer-key", node=self.node, key=key, first_height=first_height)
        self.terms.append(f'{{ key = "{key}", first_height = {first_height} }}')

    def start(self) -> None:
        spawn(self.keep_running)
        spawn(self.tap)

    def keep_running(self) -> None:
        while True:
            keys = [f"--key=signer-{index}" for index in range(len(self.terms))]
            with open(self.bed.out / f"signer-{self.node}.log", "ab") as log:
                command = [*self.command, *keys, f"--listen=unix:{self.home}/socket"]
                process = subprocess.Popen(command, cwd=self.home, stdout=log, stderr=log, preexec_fn=die_with_parent)  # noqa: PLW1509
            time.sleep(0.5)
            self.ask_for_other_blocks()
            while len(keys) == len(self.terms) and not self.strike(process):
                time.sleep(self.dice.uniform(0.5, 3))
            if process.poll() is not None:
                self.journal.note("crashed", node=self.node, code=f"{process.returncode}, as a signer")
            process.kill()
            process.wait()
            self.journal.note("signer-kill", node=self.node)

    def strike(self, process: "subprocess.Popen[bytes]") -> bool:
        """Pauses the signer, or returns True at the moment to kill it, which is mostly while it signs."""
        if not self.is_struck.is_set():
            return False
        if self.dice.random() < 0.12:
            self.journal.note("signer-pause", node=self.node)
            process.send_signal(signal.SIGSTOP)
            time.sleep(self.dice.choice([1, 3]))
            process.send_signal(signal.SIGCONT)
            return False
        time.sleep(self.dice.uniform(0, 2))
        self.is_asked.clear()
        self.is_asked.wait(2)
        time.sleep(self.dice.choice([0, 0.0002, 0.002]))
        return True

    def ask_for_other_blocks(self) -> None:
        """As a node would that has forgotten what it had signed."""
        for header in self.signed[-3:] + self.signed[-70:-69]:
            self.ask(header[:HASH.start] + os.urandom(32) + header[HASH.stop:], "other")

    def ask(self, header: bytes, why: str) -> bytes:
        answer, began = b"", time.time()
        with suppress(OSError), socket.socket(socket.AF_UNIX) as signer:
            signer.connect(str(self.home / "socket"))
            signer.sendall(json.dumps({"sign": header.hex()}).encode() + b"\n")
            self.is_asked.set()
            answer = signer.makefile("rb").readline()
        kind = next(iter(json.loads(answer))) if answer.endswith(b"\n") else None
        self.signed += [header] * (kind == "signature")
        self.journal.note("sign", node=self.node, began=began, height=int.from_bytes(header[HEIGHT], "big"),
                          hash=header[HASH].hex(), tail=header[HASH.stop:].hex(), answer=kind, why=why)
        return answer

    def tap(self) -> None:
        def pass_on(node: socket.socket) -> None:
            with suppress(OSError), node:
                if (request := node.makefile("rb").readline()).endswith(b"\n"):
                    node.sendall(self.ask(bytes.fromhex(json.loads(request)["sign"]), "node"))

        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(self.home / "tap"))
            listener.listen(256)
            while True:
                spawn(pass_on, listener.accept()[0])
