# Threads: who waits for what

> **Partly superseded:** which jobs the packet thread runs, and the CPU figures (see [where a relay's CPU goes](cpu.md)), and the disk's threads (see
> [storage](storage.md)).

**One packet thread owns the mesh and the socket, so the protocol takes no locks.** Workers do the long arithmetic, and other threads wait for the disk.

## The problem

The protocol is one state machine, and it paces 300 Mbit/s: a datagram every 40 µs. Curve work comes
in lumps of hundreds of microseconds and a sync can take any time at all, so neither may run where
packets do. But every further thread costs wake-ups, and a devnet puts forty nodes on one machine.

## The design

This is the design as first built. The packet thread has since taken on brief jobs, and [a later account](cpu.md) has the CPU.

One packet thread owns the mesh and the socket, so the protocol takes no locks. It waits in `ppoll`
for a datagram, a message or the next deadline. We ruled out an async runtime for it without a
trial, because their timers tick in milliseconds, which is 25 datagrams. Others wake it through a
socket pair, and only if it is asleep.

Two workers run its jobs, and up to six on a producer. Three threads serve the disk: one writes live
blocks, one writes catch-up blocks and one reads. The two writers meet only at the log. The HTTP API
runs on one more thread, and the writer wakes it directly once a record is synced, without a detour
through the packet thread. Idle threads sleep on a condition variable and do not spin.

A writer holds at most 96 MiB of waiting blocks. Beyond that a block is refused, the mesh goes on
relaying it, and `/readyz` says why. If any thread panics, the node stops, so that it cannot hang
half alive.

## Measurements

One machine with 32 hardware threads, which other work kept at a load of about 27, so every figure
is higher than it would be on a quiet core. Four devnets ran side by side, one for each variant, so
that all felt the same noise: 8 nodes and 15 blocks of 8 MiB each, at 30 % loss. These are medians
over the relays, for one block, and include a fifteenth of the 20 s in which the mesh formed.

| Variant | Packet thread, ms | Times scheduled | Workers, ms | Live writer, ms | Peak memory, MiB |
|---|---|---|---|---|---|
| **Wake for every datagram** | 120 | 1,208 | 231 | 11 | 50 |
| After a datagram, leave the socket for 400 µs | 131 | 1,605 | 237 | 11 | 50 |
| The same for 1 ms | 125 | 1,350 | 239 | 11 | 49 |
| 400 µs, with mimalloc | 123 | 1,470 | 237 | 11 | 85 |

The client's `GET` of each block added 6 ms on the reader and 7 ms on the API thread.

**Gathering datagrams was a wrong guess.** We expected thousands of wake-ups a block, one for each
piece, and built a pause into the loop to batch them. But senders write whole bursts with one
segmented send, and the shaper keeps them together, so there was little to batch. The pause added a
timer wake-up to every lone status message, and we took it out. A network card that delivers
datagrams one by one might change this; we have not measured one.

**Another allocator was not worth it.** `malloc` and `free` are about 4 % of a relay's profile.
mimalloc saved about that on the packet thread and nothing that we could see in all, for 35 MiB more
memory.

A relay took about 360 ms a block in those runs. In a profile of 16 nodes, 65 % of the samples were on
the workers, mostly in curve arithmetic, which led to [our own curve code](curve-lanes.md).

## Where the CPU went

Medians over the relays of a devnet on one machine, in ms for a block of 8 MiB at 30 % loss, from
each thread's `schedstat`. They include serving the block once to a client.

| | All | Packet thread | Workers | Writer | Reader and API |
|---|---|---|---|---|---|
| Xeon with IFMA, 14 nodes, all cores busy with other work | 227 | 99 | 105 | 11 | 11 |
| EPYC with AVX2, 40 nodes on 32 threads, dalek's curve code | 570 | 154 | 379 | 14 | 14 |
| The same with our curve code and the changes below | 469 | 142 | 303 | 12 | 13 |

The EPYC rows are the middle of three runs, taken in turns: 520 to 623 before, and 469 to 496 after.
The footprint broke in two runs before and in none after, but the busiest node still used 0.22 to
0.23 of a core, where 0.25 is allowed. Other changes to the mesh lie between the two rows as well.

**The aim of 200 ms with IFMA is missed.** The Xeon's row is from before the changes below, and three
pairs of runs on an overloaded machine (262, 230 and 200 before; 253, 221 and 216 after) proved nothing
about them. At `efffe3a`, 40 nodes on the otherwise quiet Xeon took 290 ms, and a node alone on a
two-core virtual machine took 208 to 300.

We expected to find waste in the runtime, and found a flat profile. Decoding and the curve are each
about a seventh of it, mixing 6 % and signatures 4 %. Going to sleep and waking is 8 %, spread over
1,900 wake-ups a block. No function of the mesh's own is above about 1 %. What we did change:

- **Freed memory is kept for longer.** mimalloc, which the binary took on for the simulator's sake,
  gave memory back between blocks. That was 2,100 page faults a block, and is now about 700 to 1,400
  in the first ten blocks, for 14 to 18 MiB more.
- **A surplus piece is cleared in 3.6 µs, not 6.9**, by vector code for small coefficients.
- **The socket is read only when `ppoll` says that it has something.** We did not measure this alone.

**Waking the worker that slept last** was meant to find its tables still in its cache. The workers took
125 ms with it and 121 without, and in a second pair, with a profiler on the latter, 101 and 126.
That is too little to go on, so it was not kept.

An idle relay with a full set of neighbours is scheduled about 150 times a second, mostly for their
keepalives, and uses 0.5 % of a core.
