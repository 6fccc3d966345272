# Several cores when the load needs them

## The problem

A chain of relays was to carry 500 MB/s of verified blocks, with at most four cores each. `scripts/relays.py` starts such a chain of real processes on loopback, at an MTU of 1,500, with their data in memory.
It carried 89 MB/s, while the relay used 1.5 of its four cores.

A peer may have only 20 pieces under examination. So each check made a round trip from the packet thread to a worker and back before the next could start, and a busy packet thread is slow to take its turn.
A relay's trace put 190 of a block's 212 ms down to that stage.

## The roofline

At 500 MB/s a block of 8 MiB comes every 16.8 ms, so four cores have 67 ms for it. These are warm costs on the virtual Zen 4 of all runs here, from `cargo bench -p rhizome-codec -- units`.

| | Unit, µs | Count | ms a block |
|---|--:|--:|--:|
| A check of 20 pieces | 75 | 319 | 23.9 |
| Reading a generation's commitments | 37 | 199 | 7.4 |
| Decoding | 52 | 199 | 10.3 |
| Mixing a run | 13 | 199 | 2.7 |
| Unpacking a piece, and its rank | 0.22 | 6,368 | 1.4 |
| **The codec alone** | | | **46** |

That leaves 21 ms for AES-GCM, the hash, the kernel, the disk and all logic.

**One parent's checks cannot run side by side**, since the next 20 pieces may be examined only once the last 20 have passed. So 350 MB/s is the ceiling of a chain on this processor, with any number of cores.
A node in a mesh has several parents, which share a check.
