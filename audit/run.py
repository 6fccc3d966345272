#!/usr/bin/env python3
"""Plays one of the audit's programmes against real nodes, and leaves the record in OUT. See README.md."""

import argparse
import tempfile
from pathlib import Path

from client import Journal
from erasers import Erasers
from faults import Faults
from lines import Lines
from producers import Producers
from testbed import Testbed
from upgrade import Upgrade

PROGRAMMES = {"faults": Faults, "producers": Producers, "erasers": Erasers, "lines": Lines, "upgrade": Upgrade}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programme", choices=PROGRAMMES)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--previous", type=Path, help="the binary that `upgrade` begins with")
    parser.add_argument("--disks", help="where the nodes keep their blocks; needs 16 GiB")
    arguments = parser.parse_args()
    kind = PROGRAMMES[arguments.programme]
    if (kind is Upgrade) != bool(arguments.previous):
        parser.error("--previous goes with `upgrade`")
    arguments.out.mkdir(parents=True)
    journal, binary = Journal(arguments.out / "record.jsonl"), arguments.binary.resolve()
    with tempfile.TemporaryDirectory(dir=arguments.disks) as work:
        first = (arguments.previous or binary).resolve()
        bed = Testbed(first, Path(work), arguments.out, journal, kind.nodes, dict(kind.lab_peers), **kind.layout)
        try:
            (Upgrade(bed, journal, binary) if kind is Upgrade else kind(bed, journal)).play()
        finally:
            bed.close()


if __name__ == "__main__":
    main()
