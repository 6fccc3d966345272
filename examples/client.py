#!/usr/bin/env python3
"""A client of a Rhizome node's HTTP API that needs only the standard library.

    client.py 127.0.0.1:7400 publish HEIGHT FILE
    client.py 127.0.0.1:7401 follow DIRECTORY

`follow` saves each block as DIRECTORY/HEIGHT and prints a line for it. It keeps its cursor there
too, so neither its own restart nor the node's makes it miss a block or save one twice.
A bearer token is read from the file named by RHIZOME_API_TOKEN_FILE.
"""

import argparse
import http.client
import itertools
import json
import os
import sys
import time
from pathlib import Path

RETRY_SECONDS = 0.5
# A quiet stream still carries a comment every 15 s.
TIMEOUT_SECONDS = 40
BROKEN = (OSError, http.client.HTTPException)


class Refused(Exception):
    """The node said no. `error` is a name such as `conflict` or `too_old`."""

    def __init__(self, body):
        super().__init__(f"{body['message']} ({body['error']})")
        self.error = body["error"]


class Node:
    def __init__(self, address, token=None):
        self.address = address
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def publish(self, height, block):
        """Returns once other nodes have the block on disk. Keep the bytes until then."""
        return self._ask("PUT", f"/v1/blocks/{height}", block, then=json.load)

    def block(self, height):
        return self._ask("GET", f"/v1/blocks/{height}", then=lambda answer: answer.read())

    def deliveries(self, cursor=None):
        """Yields (name, data) for each event after `cursor`, for ever, across the node's restarts."""
        while True:
            with self._ask("GET", f"/v1/deliveries?after={cursor or ''}") as stream:
                for name, data in events(stream):
                    if name == "error":
                        raise Refused(data)
                    cursor = data["cursor"]
                    yield name, data

    def _ask(self, method, path, body=None, then=lambda answer: answer):
        """Every request is safe to repeat, so this waits out a 503 or a node that is down."""
        while True:
            connection = http.client.HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)
            try:
                connection.request(method, path, body, self.headers)
                answer = connection.getresponse()
                if answer.status < 300:
                    return then(answer)
                if answer.status != 503:
                    raise Refused(json.load(answer))
            except BROKEN as error:
                print(f"waiting for the node: {error}", file=sys.stderr)
            connection.close()
            time.sleep(RETRY_SECONDS)


def events(stream):
    """Parses server-sent events until the stream ends. One that is cut short does not count."""
    fields = {}
    try:
        for line in stream:
            if line != b"\n":
                name, _, value = line.decode().rstrip("\n").partition(": ")
                fields[name] = value
                continue
            if "data" in fields:
                yield fields["event"], json.loads(fields["data"])
            fields = {}
    except BROKEN:
        return


def save(path, data):
    """Writes the whole file or none of it."""
    draft = path.with_name("draft")
    with draft.open("wb") as file:
        file.write(data)
        os.fsync(file.fileno())
    draft.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


def follow(node, directory):
    """Yields a line for each thing that is news to the directory."""
    directory.mkdir(parents=True, exist_ok=True)
    bookmark = directory / "cursor"
    while True:
        try:
            for name, data in node.deliveries(bookmark.read_text() if bookmark.exists() else None):
                news = take(node, directory, name, data)
                save(bookmark, data["cursor"].encode())
                if news:
                    yield news
        except Refused as refusal:
            if refusal.error not in ("cursor_too_old", "cursor_unknown"):
                raise
            # The node's disk was wiped or we were away too long: read all that it has.
            print(refusal, file=sys.stderr)
            bookmark.unlink(missing_ok=True)


def take(node, directory, name, data):
    if name == "gap":
        return f"missed {data['from']}-{data['to']}"
    if name != "delivered" or (directory / str(data["height"])).exists():
        return None
    height = data["height"]
    while True:
        try:
            save(directory / str(height), node.block(height))
            return f"saved {height}"
        except Refused as refusal:
            if refusal.error == "too_old":
                return f"missed {height}-{height}"
            # The node's copy is damaged, and no neighbour offers another yet. Only a 410 is final.
            if refusal.error != "not_found":
                raise
            time.sleep(RETRY_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("api", metavar="HOST:PORT")
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("publish")
    command.add_argument("height", type=int)
    command.add_argument("file", type=Path)
    command = commands.add_parser("follow")
    command.add_argument("directory", type=Path)
    command.add_argument("--count", type=int, help="exit after this many lines")
    args = parser.parse_args()

    token_file = os.environ.get("RHIZOME_API_TOKEN_FILE")
    node = Node(args.api, token_file and Path(token_file).read_text().strip())
    if args.command == "publish":
        print(json.dumps(node.publish(args.height, args.file.read_bytes())))
    else:
        for line in itertools.islice(follow(node, args.directory), args.count):
            print(line, flush=True)


if __name__ == "__main__":
    try:
        main()
    except Refused as refusal:
        sys.exit(f"error: {refusal}")
    except KeyboardInterrupt:
        pass
