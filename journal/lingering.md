# Blocks that linger

> **History.** [Keeping blocks by time and bytes](retention-by-time.md) has replaced all of this.

**Problem.** Two promises met. A node that was away for less than the window misses nothing, and a disk has at most `retain_blocks` + 32 blocks.
At 18 blocks a second those 32 last under 2 s, and a far node needs 2.5 s to link. So [it got gaps](bugs/v05-fast-chain-outruns-catch-up.md), and yet [disks had 162 files](bugs/files-outlast-their-pruning.md).
The returning node's own watermark made it worse: it counted headers, and so gave up on heights while its disk was nearly empty.

## The choice

- **The watermark counts files while it waits** (`table/retention.rs`). A height below the window stays open while its block or its header is on offer and the files above it fit the bound.
- **Catch-up leaves the disk's last 30 places to live blocks** while an expiring block is still to come (`fetcher.rs`).
- **Small blocks wait in memory while the disk is full and an older one is coming** (`table/stragglers.rs`), for at most 12 s. They need no such limit on fetches.
- **Holders keep pruned blocks in memory** (`table/lingering.rs`): for 10 s, or while a neighbour lacks one, up to 256 blocks or 32 MiB. Inventories list them, and nothing else knows of them.

| Other option | Why not |
|---|---|
| Bound the disk by bytes, and keep small blocks for longer | It gives up the promise of 160 blocks, which clients and the audit count by. Argued only. |
| Hold back only the returning node's watermark | Tried: 13 gaps remained, since the holders prune first. |
| Keep each block's bytes from its delivery on | That holds a whole window in memory, to serve its last few seconds. Argued only. |
| Only limit the fetches, for small blocks too | Tried. Behind one pin 290 ms away at 20 % loss, newer blocks filled the disk within 2 s of the oldest one's header. Simulated, that lost 5 blocks on ten seeds, and 3 to 15 with five other limits and wider windows of pulls. Waiting in memory lost none. |
| Have the producer wait | Nobody knows of a node that has yet to link. |

## Cost

A chain of over a block a second has each block of up to 4 MiB read and hashed once more, as it leaves the window. That takes up to 32 MiB, and inventories list up to 224 heights in place of 158.
Beyond that a node also sends backlists. The target load has none of this. An empty node fetches up to 32 MiB more of old blocks.
A node that is catching up with a fast chain of blocks up to 256 KiB may deliver live ones some seconds late.

## Bounds

The margin for linking is now 286 blocks, or 30 blocks and about 28 MiB if that is less. A node that is slower than the chain still gets gaps.
A `retain_blocks` under 64 is taken as a wish to save space, and has no such margin.
