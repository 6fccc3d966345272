# The simulator

> **Partly superseded:** the timed gap (see [the watermark](watermark.md)), and the shared loop's place in the code (see [hosts](hosts.md)).

**The simulator runs the real protocol on many threads without barriers, and gives the same hash on any number of them.** Pieces without payloads keep real
ranks, so 3,000 nodes take seconds a block.

The target has 3,000 nodes, and one block is some 34 million packets among them. The protocol is
tuned in the simulator, so it has to run the real code, give the same answer twice, and take seconds
a block. All times here are from one 32-core Xeon that was shared with other work, at a load
average of 27 to 53. CPU times are good to perhaps a tenth, and wall times are much noisier.

## Running in parallel without barriers

No packet is faster than 0.5 ms, the delay inside a city. The usual design runs all nodes for 0.5 ms,
waits at a barrier, and repeats. That was not built: it means 2,000 barriers a simulated second, and
at each one every thread waits for the busiest continent and for any thread that the system has
descheduled.

Instead nodes are grouped into shards by city. Each shard publishes a clock, and may run up to the
first moment at which another shard's packet could still reach it. Any thread may take any shard, so a
thread with nothing to do can simply sleep. A node sorts what arrives by time, sender and the sender's
count, and has its own random streams, so nothing depends on the shards. The run's hash covers every
record and the tag and time of every datagram that arrived. 300 nodes and 3 blocks gave the same hash
on 1 thread (38.0 s) and on 32 (4.9 s), and a test compares 1, 3 and 8.

What is left of a GSO send after loss crosses between threads as one buffer, but each datagram in it
has its own arrival and passes the receiver's downlink by itself. A worker's job runs at once, while
its data is in the cache, and its result is held back until the worker would have finished.

| Trial, 1,000 nodes and 1 block | CPU, s | Wall, s |
|---|---|---|
| 8 threads, the system's allocator | 74.4 | 13.9 |
| the same with huge pages | 73.5 | 13.9 |
| mimalloc with huge pages | 60.7 | 9.3 |
| mimalloc without | 57.7 | 9.0 |
| 12 threads and a later protocol: idle threads sort and scan every shard, 40 times | 54.4, 54.9 | 6.1, 5.4 |
| the scan stops at the first shard in the way, and sleeps grow; 4 shards a thread | 51.4 | 5.2 |
| 2 shards a thread | 48.1 | 5.1 |
| 1 shard a thread | 54.3 | 6.5 |

Huge pages were expected to matter, because each step touches a cold node. They made no clear
difference, and they took a real node from 50 to 81 MiB, so they are off. Without them mimalloc left a
real node's memory and CPU time about as they were. At 3,000 nodes, 4 and 2 shards a thread cost the
same CPU time (399 and 394 s); 2 had the better wall time (19.5 against 30.2 s), on a quieter machine.

| Measured cities, 8 MiB, 30 % loss, 32 threads | Packets | Wall, s | CPU, s | Memory |
|---|---|---|---|---|
| 300 nodes, 3 blocks | 12 million | 4.9 | 60 | 0.3 GiB |
| 3,000 nodes, 1 block | 52 million | 21 | 255 | 2.0 GiB |
| 3,000 nodes, 10 blocks | 362 million | 63 | 1,310 | 2.5 GiB |

So a further block takes 4.7 s. The wrong guess was that forming the mesh would be nearly free. Its 20
idle seconds cost about as much CPU time as a block, because handshakes are real and adverts never
stop, and they keep fewer cores busy.

## Pieces without payloads

Real arithmetic costs each node a tenth of a second a block. The hollow suite keeps the real
coefficients, ranks and mixing, and the link's real encryption. The first idea was to carry only an
error term, zero for an honest piece. But then a piece with changed coefficients, or from another
generation, would pass. So a generation is one number and the payload is its true linear image, 8 bytes
long. Pollution is caught, cancels and spreads as it really would.

The two suites draw the same random numbers and are charged the same time, so among honest nodes they
give exactly the same run: a test compares every node's latency, bytes and CPU time. A hollow run
cannot show a trapdoor forgery, or rows that are independent to the rank tracker and not in the field.

## What a node is charged

> **Superseded:** the table is now [fitted account by account](beat.md#the-simulators-costs).

`sim/costs.rs` has the one table. The curve, decoding, mixing, spares and hashing costs come from the codec's
benchmark on a quiet core with IFMA. The disk's come from this machine: `fdatasync` took 0.4 ms for
4 KiB, and writing and syncing 8 MiB took 9.0 ms, of which 4.3 ms was the write. **The costs of a
wake-up, a datagram, a send call, a signature and the client's upload are estimates.** They have not
been fitted one by one, but their sum has. For 14 nodes the table gave 139 ms a block, where [real
processes](threads.md) took 227 on a busy machine, and the workers and the packet thread were short by
much the same factor. So both are now charged 1.5 times the table, which gives 208 ms. That moved the
p50 at 300 nodes from 606 to 625 ms and the p99 from 726 to 739. [A later fit](cpu.md#the-result), to 40 nodes, made it 1.7.
A failed check is charged as one that passed, and every thread has a
core to itself.

## One loop and one ledger for the node and the simulator

The simulator used to copy the packet thread's loop and the store's rules by hand, and the copy had
drifted. Both now run `rhizome_node::sans_io`: a `Dispatcher` that acts through a `Host`, and the
`Ledger`. We did not run the whole store on a model disk, because it blocks, and it hashes bytes that
a run without payloads does not have. So files, the log's two copies and their crash tests stay the
real store's own.

The change was made in three steps, so that run hashes could show what each did. The 173 small runs
are the scenario files directly in `scenarios/` and the long one, every attacker and 50 fault mixes
of the first edition.

| Step | Commits | Runs with the same hash |
|---|---|---|
| The ledger | `2b5ce39`, `60140b5` | 173 of 173; 48 of 50 mixes of the second edition. Those two hold their promises before and after. |
| The disk's requests | `60140b5`, `aed5e9d` | Not expected: the copy lacked the batches that shrink towards a block's end. At 100 nodes and 16 seeds the p50 moved by -1.1 ± 0.8 ms and the p99 by +0.9 ± 2.3 ms. |
| The loop and publishing | `aed5e9d`, `2e1fdf7` | 173 of 173, and 50 of 50 |

What still differs: a simulated store delivers a pruned height that a real one would drop, so that the
checker finds out a mesh that offers one. And it has no writer's backlog, and never refuses a block
because the disk is slow. Of the reads that check every block after a start it plays only those that find damage. Before it did,
mix 99000446 of the second edition broke `catch-up`: a block stayed rotten for 86 s, until a neighbour asked for it as the run ended.

## Fault mixes

`rhizome sim --fault-mix FIRST..LAST` draws 5 to 24 nodes, their links, their blocks and up to eight
faults from each seed. One takes about 1.4 s of CPU time with real cryptography.

Of the first 600, 40 broke a promise. In 35 a block was lost together with its producer's disk, and no
node ever reported the gap. Nodes now report a height that stays on offer from nobody for 20 to 40 s,
and still deliver it if it turns up. Two were the simulator's own fault: it counted a node's peers for
a block from all the large datagrams until the next publish, and now reads the height in each piece.

After that 15 of 2,000 broke a promise, and none by a wrong, repeated or lost delivery. In three a
block took 3.7 to 6.6 s after many nodes had gone down. In nine the p99 was 1.5 to 1.9 s, in seven of
them under outages of 150 ms. In three a neighbour was replaced while a block was live, so a node dealt
with 13 peers. The last two kinds come and go with any change to the protocol, so a seed that passes
again proves no fix. The tests keep every one of these seeds.
