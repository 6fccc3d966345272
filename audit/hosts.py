"""Short stories of nodes whose hosts, settings and rosters differ, played through the HTTP API alone.

    python3 audit/hosts.py BINARY CASE...

It makes a network namespace of its own, and needs `ip`, and `nft` for partitions. Each case returns whether
a promise broke, and the exit code is 1 if any did.
"""

import argparse
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

# The nodes inherit it, so these clients need no token.
os.environ["RHIZOME_API_OPEN"] = "true"

PORT = 7400
CASES, NETS = {}, []


def case(story):
    CASES[story.__name__] = story
    return story


class Net:
    binary = ""

    def __init__(self, count, producers, turn=None):
        self.dir, self.count, self.producers, self.turn = tempfile.mkdtemp(), count, producers, turn
        self.running, self.connections, self.wiped = {}, {}, set()
        with open(f"{self.dir}/addresses", "w") as file:
            file.writelines(f"{self.host(i)}:{PORT}\n" for i in range(count))
        turns = ["--turn", str(turn)] if turn else ["--any-height"] * (producers > 1)
        self.cli("init", "--dir", f"{self.dir}/net", "--addresses", f"{self.dir}/addresses", "--producers", str(producers), *turns)
        self.head, *self.members = open(f"{self.dir}/net/roster.toml").read().split("[[member]]")
        NETS.append(self)

    def host(self, i): return f"127.0.0.{i + 1}"
    def path(self, i, name): return f"{self.dir}/net/node-{i}/{name}"
    def cli(self, *args): return subprocess.run([Net.binary, *args], check=True, capture_output=True, text=True).stdout

    def set(self, i, text):
        with open(self.path(i, "rhizome.toml"), "a") as file:
            file.write(text + "\n")

    def pin(self, a, b):
        for i, other in (a, b), (b, a):
            self.set(i, self.cli("keygen", "--existing", self.path(other, "node.key"), "--pin", "--address", f"{self.host(other)}:{PORT}"))

    def roster(self, members, disown=False):
        with open(f"{self.dir}/net/roster.toml", "w") as file:
            file.write("[[member]]".join([self.head, *members]))
        for i in self.running:
            assert self.call(i, "POST", "/v1/roster/reload" + "?disown=true" * disown)[0] == 200

    def start(self, nodes):
        for i in nodes:
            command = [Net.binary, "run", "--config", self.path(i, "rhizome.toml")]
            self.running[i] = subprocess.Popen(command, stderr=subprocess.DEVNULL, env={**os.environ, "RHIZOME_LISTEN": f"{self.host(i)}:{PORT}"})
        for i in nodes:
            assert until(20, lambda: self.call(i, "GET", "/livez")[0] == 200), f"node {i} does not start"

    def stop(self, i, wipe=False):
        process = self.running.pop(i)
        process.kill(), process.wait(), self.connections.pop(i, None)
        if wipe:
            shutil.rmtree(self.path(i, "data"))
            self.wiped.add(i)

    def call(self, i, method, path, body=None):
        is_reused = i in self.connections  # The node closes idle connections.
        try:
            connection = self.connections.setdefault(i, http.client.HTTPConnection(self.host(i), PORT, timeout=30))
            connection.request(method, path, body, {"Content-Type": "application/json"})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            self.connections.pop(i).close()
            return self.call(i, method, path, body) if is_reused else (0, b"")

    def is_ready(self, i): return self.call(i, "GET", "/readyz")[0] == 200
    def get(self, i, height): return self.call(i, "GET", f"/v1/blocks/{height}")[0]
    def owner(self, height): return (height - 1) // self.turn % self.producers if self.turn else 0

    def form(self, nodes):
        self.start(nodes)
        assert until(30, lambda: all(map(self.is_ready, nodes)))
        time.sleep(3)

    def tell(self, nodes, height):
        for i in nodes:
            assert self.call(i, "PUT", "/v1/position", json.dumps({"height": height}))[0] == 204

    def put(self, i, height, text="block", query=""):
        for _ in range(50):
            status, body = self.call(i, "PUT", f"/v1/blocks/{height}{query}", f"{text} {height}")
            if b'"outdated"' in body and i in self.wiped:  # It gets the word of a client that keeps its bytes.
                self.call(i, "PUT", "/v1/highest-signed", '{"height": 0}'), until(10, lambda: self.is_ready(i))
            elif b"busy" not in body:
                break
            time.sleep(0.2)
        return status

    def chain(self, heights, told=(), period=0.0, producer=None):
        for height in heights:
            began = time.time()
            status = self.put(self.owner(height) if producer is None else producer, height)
            assert status == 201, f"{height} got {status}"
            self.tell(told, height)
            time.sleep(max(0, began + period - time.time()))

    def events(self, i):
        with socket.create_connection((self.host(i), PORT)) as stream:
            stream.sendall(b"GET /v1/deliveries HTTP/1.0\r\nHost: localhost\r\n\r\n")
            stream.settimeout(1)
            text = b""
            try:
                while part := stream.recv(1 << 16):
                    text += part
            except TimeoutError:
                pass
        return [(kind, json.loads(data)) for kind, data in re.findall(r"event: (\w+)\nid: .*\ndata: (.*)", text.decode())]

    def delivered(self, i): return {data["height"] for kind, data in self.events(i) if kind == "delivered"}
    def gaps(self, i): return [(data["from"], data["to"]) for kind, data in self.events(i) if kind == "gap"]

    def cut(self, island):
        hosts = "{ " + ", ".join(map(self.host, island)) + " }"
        rules = f"ip protocol udp ip saddr {hosts} ip daddr != {hosts} drop; ip protocol udp ip daddr {hosts} ip saddr != {hosts} drop;"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table ip cut { chain in { type filter hook input priority 0; " + rules + " }; }\n")

    def heal(self): subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def until(seconds, condition):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.1)
    return result


def caught_up(net, node, holder, newest):
    wanted = set(range(newest - 63, newest + 1))
    until(60, lambda: net.get(node, newest) == 200 and wanted <= net.delivered(node))
    lacking = len(wanted - net.delivered(node))
    print(f"after up to 60 s node {node} lacks {lacking} of the newest 64; ready: {net.is_ready(node)};",
          f"GET {newest}: {net.get(node, newest)} there and {net.get(holder, newest)} at node {holder}")
    return lacking > 0


@case
def island():
    net = Net(8, 3, turn=1)
    net.form(range(8)), net.tell(range(8), 0), net.chain(range(1, 11), range(8))
    net.cut([6, 7]), time.sleep(3)
    net.chain(range(11, 201), range(6), 0.05)
    net.heal()
    return caught_up(net, 7, 3, 200)


@case
def sentries():
    net = Net(9, 3, turn=1)
    net.roster(net.members[:8] + [re.sub("address = .*\n", "", net.members[8])])
    net.pin(8, 6), net.pin(8, 7)
    net.form(range(9)), net.tell([*range(6), 8], 0), net.chain(range(1, 11), [*range(6), 8])
    net.stop(8), net.chain(range(11, 201), range(6), 0.05)
    net.start([8]), net.tell([8], 10)
    return caught_up(net, 8, 7, 200)


def with_follower():
    net = Net(7, 3, turn=1)
    net.roster(net.members[:6]), net.pin(6, 4), net.pin(6, 5)
    net.form(range(7)), net.tell(range(6), 0), time.sleep(11)
    return net


@case
def stuck_pin():
    net = with_follower()
    net.chain(range(1, 101), range(5), 0.2)
    return caught_up(net, 6, 4, 100)


@case
def fast_follower():
    net, began = with_follower(), time.time()
    net.chain(range(1, 1201), range(6), 0.04)
    rate = 1200 / (time.time() - began)
    time.sleep(30)
    lost = [1200 - len(net.delivered(i)) for i in (5, 6)]
    print(f"{rate:.0f} blocks a second: a member never delivered {lost[0]} of 1200, and the follower {lost[1]}")
    return lost[1] > 0


@case
def signs_twice():
    net = Net(5, 2, turn=400)
    for i in range(5):
        net.set(i, "retain_blocks = 1000")
    net.form(range(5)), net.tell(range(5), 0), net.chain(range(1, 701), range(5))
    net.stop(0, wipe=True), net.start([0]), net.tell([0], 700)
    assert until(90, lambda: net.is_ready(0))
    answer = net.call(0, "PUT", "/v1/blocks/400", "other bytes")
    evidence = os.listdir(net.path(4, "data/evidence"))
    print(f"PUT 400 again: {answer[0]} {answer[1][:60]}; evidence at node 4: {evidence}")
    return bool(evidence)


@case
def large_window():
    net = Net(5, 1)
    for i in range(5):
        net.set(i, "retain_blocks = 1000")
    net.form(range(5)), net.chain(range(1, 11)), time.sleep(1), net.stop(4), net.chain(range(11, 411)), net.start([4])
    until(90, lambda: net.get(4, 11) == 200)
    lacking = 410 - len(net.delivered(4))
    print(f"after up to 90 s it lacks {lacking} of the 400 that it missed; ready: {net.is_ready(4)}; GET 11: {net.get(4, 11)} there and {net.get(3, 11)} next door")
    return lacking > 0


@case
def one_copy():
    net = Net(8, 1)
    net.set(0, "publish_copies = 6"), net.form(range(8)), net.cut([0, 1]), time.sleep(4)
    status = net.put(0, 1)
    holders = [i for i in range(1, 8) if net.get(i, 1) == 200]
    print(f"8 nodes, publish_copies = 6: PUT gave {status}, and the other nodes that have it are {holders}")
    return status == 201


@case
def silent_gap():
    net = Net(6, 2)
    net.roster(net.members[:1] + net.members[2:]), net.form([0, 2, 3, 4, 5])
    net.chain(range(1, 11)), time.sleep(1), net.stop(5), net.chain(range(11, 21)), net.stop(0)
    net.roster(net.members[1:], disown=True), net.form([1, 5]), net.chain(range(21, 201), producer=1), time.sleep(3)
    gaps, delivered = net.gaps(5), net.delivered(5)
    silent = [h for h in range(1, 21) if h not in delivered and not any(a <= h <= b for a, b in gaps)]
    print(f"confirmed, never delivered and in no gap at node 5: {silent}; GET 15: {net.get(5, 15)}; its gaps: {gaps}")
    return bool(silent)


@case
def fail_back():
    """The sole producer fails, a standby key takes over, and then the first has its place back. `CONTROL=1` keeps the first running as a relay."""
    net = Net(8, 2)
    first, standby, *relays = net.members
    as_relay = lambda member: re.sub("(?m)^(producer|generators) = .*\n", "", member)
    net.roster([first, as_relay(standby), *relays]), net.form(range(8)), net.chain(range(1, 11)), time.sleep(1)
    away = [5] if os.environ.get("CONTROL") else [0, 5]
    for i in away:
        net.stop(i)
    net.roster([as_relay(first), standby, *relays], disown=True)
    assert until(30, lambda: net.is_ready(1))
    net.chain(range(11, 21), producer=1), time.sleep(1)
    net.roster([first, as_relay(standby), *relays], disown=True), net.form(away)
    assert until(30, lambda: net.is_ready(0))
    net.chain(range(21, 201)), time.sleep(3)
    silent = {}
    for i in 0, 5:
        gaps, delivered = net.gaps(i), net.delivered(i)
        silent[i] = [h for h in range(1, 21) if h not in delivered and not any(a <= h <= b for a, b in gaps)]
        print(f"confirmed, never delivered and in no gap at node {i}: {silent[i]}; GET 15: {net.get(i, 15)}; its gaps: {gaps}")
    return any(silent.values())


def lose(remove):
    """Node 4 loses something while it runs, and nobody asks it for a block for a minute. `CONTROL=1` restarts it after the loss."""
    net = Net(6, 1)
    net.form(range(6)), net.chain(range(1, 41)), time.sleep(2)
    blocks = net.path(4, "data/blocks")
    remove(blocks)
    if os.environ.get("CONTROL"):
        net.stop(4), net.start([4])
    net.chain(range(41, 51)), time.sleep(62)
    files = sum(os.path.exists(f"{blocks}/{height}") for height in range(1, 51))
    print(f"after 62 s it has {files} files of 50 and {len(net.delivered(4))} deliveries; ready: {net.is_ready(4)}; GET 20: {net.get(4, 20)}")
    return files < 50


@case
def lost_files():
    return lose(lambda blocks: [os.unlink(file) for file in os.scandir(blocks)])


@case
def lost_directory():
    return lose(shutil.rmtree)


def erased(net, nodes, heights):
    time.sleep(8)
    kept = [sum(net.get(i, height) == 200 for height in heights) for i in nodes]
    print(f"of {len(heights)} confirmed blocks, nodes {list(nodes)} keep {kept}; GET {heights[-1]}: {net.get(nodes[-1], heights[-1])}")
    return min(kept) < len(heights)


@case
def epoch_leap():
    """Node 3's client is hostile."""
    net = Net(8, 4, turn=1)
    net.set(3, "publish_copies = 0\nretain_blocks = 1000")  # Its own node must not stop it.
    net.form(range(8)), net.tell(range(8), 0), net.chain(range(1, 21), range(8))
    net.tell(range(8), 1 << 40)
    for height in range(1000, 1000 + 4 * 135, 4):
        assert net.put(3, height) == 202
    return erased(net, [0, 1, 2, 4, 5, 6, 7], range(1, 21))


@case
def plain_relays():
    """Node 3's client is hostile. Only the four producers are given the position."""
    net = Net(12, 4, turn=1)
    net.set(3, "publish_copies = 0\nretain_blocks = 1000")  # Its own node must not stop it.
    net.form(range(12)), net.tell(range(4), 0), net.chain(range(1, 21), range(4)), time.sleep(21)
    net.tell([3], 1 << 41)
    for turn in range(135):
        assert net.put(3, (1 << 40) + 4 * turn, query="?leap=true") == 202
    was_erased = erased(net, range(4, 12), range(1, 21))
    print(f"the next honest PUT, of 21, gives {net.put(0, 21)}; GET 21 at node 11: {net.get(11, 21)}")
    return was_erased


@case
def retired():
    """Node 3's client is hostile, and is retired with `last_height`."""
    net = Net(8, 4, turn=1)
    net.set(3, "publish_copies = 0")
    net.form(range(8)), net.tell(range(8), 0)
    for height in range(44, 101, 4):
        assert net.put(3, height, "hostile") == 202
    net.members[3] = net.members[3].replace("producer = true", "producer = true\nlast_height = 3")
    net.roster(net.members, disown=True)
    honest, refused = [0, 1, 2, 4, 5, 6, 7], []
    for height in range(1, 101):
        if net.put((height - 1) % 3, height) != 201:
            refused.append(height)
        net.tell(honest, height), time.sleep(0.1)
    net.stop(7, wipe=True), net.start([7]), net.tell([7], 100)
    print(f"honest turns that were refused: {refused}; a wiped relay is ready within 60 s: {until(60, lambda: net.is_ready(7))}")
    return bool(refused)


def play(name):
    try:
        is_broken = CASES[name]()
    finally:
        while NETS:
            net = NETS.pop()
            for i in list(net.running):
                net.stop(i)
            shutil.rmtree(net.dir)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
    print(f"{name}: {'BROKE' if is_broken else 'held'}", flush=True)
    return not is_broken


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("cases", nargs="+", choices=CASES)
    options = parser.parse_args()
    if "HOSTS_INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], os.environ | {"HOSTS_INSIDE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    Net.binary = options.binary
    return all([play(name) for name in options.cases])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
