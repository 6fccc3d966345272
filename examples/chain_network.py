"""The machines of the chain in chain.py: real processes on loopback, behind links that lose datagrams."""

import random
import selectors
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from client import Node

# Only a chain that has stopped should ever reach this.
PATIENCE_SECONDS = 120

Address = tuple[str, int]


class LossyLinks(threading.Thread):
    """Owns the roster's addresses, and passes what arrives there on to the nodes, from the sender's address in the roster."""

    def __init__(self, public: list[Address], private: list[Address], loss: float) -> None:
        super().__init__(daemon=True)
        self.loss, self.lost, self.seen = loss, 0, 0
        self.sockets = {address: socket.socket(type=socket.SOCK_DGRAM) for address in private}
        self.selector = selectors.DefaultSelector()
        for address, (node, sock) in zip(public, self.sockets.items(), strict=True):
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            sock.bind(address)
            self.selector.register(sock, selectors.EVENT_READ, node)

    def run(self) -> None:
        while True:
            for ready, _ in self.selector.select():
                datagram, sender = self.sockets[ready.data].recvfrom(1 << 16)
                self.seen += 1
                if random.random() < self.loss:
                    self.lost += 1
                elif sender in self.sockets:
                    self.sockets[sender].sendto(datagram, ready.data)


class Network:
    def __init__(self, rhizome: str, root: Path, size: int, loss: float) -> None:
        self.rhizome, self.root = rhizome, root
        subnet, port = f"127.{random.randrange(64, 96)}.{random.randrange(256)}", random.randrange(20_000, 20_999)
        self.public = [(f"{subnet}.{index + 1}", port) for index in range(size)]
        self.private = [(host, port + 1) for host, _ in self.public]
        self.links = LossyLinks(self.public, self.private, loss)
        self.links.start()
        self.processes: dict[tuple[int, str], subprocess.Popen[bytes]] = {}

    def home(self, index: int) -> Path:
        return self.root / f"node-{index}"

    def node(self, index: int) -> Node:
        return Node("{}:{}".format(*self.private[index]), patience=PATIENCE_SECONDS)

    def running(self) -> list[int]:
        return sorted({index for index, _ in self.processes})

    def command(self, *args: str | Path) -> str:
        return subprocess.run([self.rhizome, *args], cwd=self.root, check=True, stdout=subprocess.PIPE, text=True).stdout

    def spawn(self, index: int, name: str, *command: str | Path) -> None:
        with (self.home(index) / f"{name}.log").open("a") as log:
            self.processes[index, name] = subprocess.Popen(command, cwd=self.home(index), stdout=log, stderr=log)

    def start(self, index: int) -> None:
        address = self.node(index).address
        self.spawn(index, "node", self.rhizome, "run", "--config", "rhizome.toml", "--listen", address, "--api", address)
        self.spawn(index, "validator", sys.executable, Path(__file__).resolve().with_name("chain_validator.py"), address, ".")

    def kill(self, index: int) -> None:
        for name in [name for name in self.processes if name[0] == index]:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def close(self) -> None:
        for index in self.running():
            self.kill(index)

    def wait_until(self, what: str, has_happened: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not has_happened():
            for (index, name), process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{name} {index} has ended:\n{(self.home(index) / f'{name}.log').read_text()}")
            if time.monotonic() > deadline:
                logs = "".join(f"--- {log}\n{log.read_text()[-1000:]}" for log in sorted(self.root.glob("*/*.log")))
                raise RuntimeError(f"it never happened that {what}\n{logs}")
            time.sleep(0.1)
