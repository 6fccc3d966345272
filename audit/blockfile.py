"""A block's file in a data directory of format 5: how to read one, and ways to spoil one.

bytes | checksum 32 | length of the rest 4 | length 4 | { start 4 | end 4 } | manifests
"""

import os
import shutil
import struct

from blake3 import blake3

TO_PLACES = 40


def places(content, size):
    """Where each part of the block lies in the file, and where the manifests lie."""
    rest, length = struct.unpack_from("<II", content, size + 32)
    first = size + TO_PLACES
    return list(struct.iter_unpack("<II", content[first:first + length])), slice(first + length, first - 4 + rest)


def describe(file, size):
    """Hashes of the block and the manifests in a file, or None if it is missing or unfinished."""
    try:
        content = memoryview(file.read_bytes())
        parts, manifests = places(content, size)
    except (FileNotFoundError, struct.error):
        return None
    block = blake3()
    for start, end in parts:
        block.update(content[start:end])
    return {"hash": block.hexdigest(), "manifests": blake3(content[manifests]).hexdigest(),
            "in_order": parts == sorted(parts)}


def edit(file, how):
    content = bytearray(file.read_bytes())
    how(content)
    file.write_bytes(content)


def flip(file, where=lambda content: len(content) // 2):
    def how(content):
        content[where(content)] ^= 1
    edit(file, how)


def exchange(file, at, length):
    """Swaps two runs of bytes that follow one another."""
    def how(content):
        content[at:at + 2 * length] = content[at + length:at + 2 * length] + content[at:at + length]
    edit(file, how)


# Each takes a file, its block's size and another block's file.
DAMAGES = {
    "a bit of the block": lambda file, size, other: flip(file),
    "cut short": lambda file, size, other: os.truncate(file, 1000),
    "gone": lambda file, size, other: file.unlink(),
    "another block's file": lambda file, size, other: shutil.copy(other, file),
    "two generations swapped": lambda file, size, other: exchange(file, 0, 32 * 1323),
    "two places swapped": lambda file, size, other: exchange(file, size + TO_PLACES, 8),
    "a bit of a manifest": lambda file, size, other: flip(file, lambda content: places(content, size)[1].stop - 1),
}
