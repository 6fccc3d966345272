#!/usr/bin/env python3
"""stream_power.py BINARY [FORGET]: all nodes lose power in mid-stream, 30 times. What a relay has shown must still bind the producer.

It needs what power.py needs. Syncs of the paths that match FORGET do nothing, so the run must fail with `segments`.
"""

import base64
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator

from blake3 import blake3
from client import events, spawn
from disks import ModelDisk
from power import Network, block

SIZE, CHUNK = 2_000_000, 50_000


def cut_in_mid_stream(network: Network, height: int) -> bool:
    (producer, relay, *_), content, shown = network.nodes, block(height, SIZE), b""

    def body() -> Iterator[bytes]:
        for start in range(0, SIZE - CHUNK, CHUNK):
            yield content[start : start + CHUNK]
            time.sleep(0.02)
        while producer.runs():
            time.sleep(0.02)

    assert producer.publish(height - 1, block(height - 1))[0] in (200, 201)
    reader, enough = relay.open("GET", f"/v1/blocks/{height}/beginning", timeout=10), random.Random(height).randrange(SIZE // 2)
    call = spawn(producer.ask, "PUT", f"/v1/blocks/{height}?stream=true", body())
    for event in events(reader):
        if len(shown := shown + base64.b64decode(event["data"])) > enough:
            break
    for node in network.nodes:
        node.lose_power()
    call.join()
    network.start()
    status, answer = producer.publish(height, shown[:-1] + bytes([shown[-1] ^ 1]) + content[len(shown) :])
    begun = json.loads(answer).get("begun", {"size": 0})
    is_bound = status == 409 and begun["size"] >= len(shown) and begun["hash"] == blake3(content[: begun["size"]]).hexdigest()
    again = producer.publish(height, content)[0]
    print(f"{height}: {len(shown)} bytes shown, {begun['size']} named; other bytes got {status}, and the same {again}", flush=True)
    return bool(is_bound and content.startswith(shown) and again in (200, 201))


def main(binary: str, forget: str | None = None) -> bool:
    if "POWER_INSIDE" not in os.environ:
        command = ["unshare", "--mount", "--net", "--pid", "--kill-child", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"POWER_INSIDE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    seeds = random.Random(1)
    with Network(os.path.abspath(binary), 5, disk=lambda mount: ModelDisk(mount, seeds.random(), forgets=forget)) as network:
        network.start()
        return all(cut_in_mid_stream(network, height) for height in range(2, 62, 2))


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else __doc__)
