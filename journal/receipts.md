# When a block is safe

**A publish is confirmed only once other nodes have synced the block and sent receipts for its hash.** Spreading does not wait for that.
The two neighbours of this entry [proved too few](bugs/p01-two-confirmations-at-one-height.md), and a quorum of [witnesses](../docs/guarantees.md#confirmed-blocks) is now needed as well. [Epochs](epochs.md) say who those are.

A 201 used to mean that the producer's own disk had the block. The audit destroyed that disk just after the answer, and
the block was gone: a whole copy takes about half a second to get out, and for ever if the producer is cut off. What was
confirmed must not be lost, so the answer now waits for other disks.

## How many

One other copy survives the loss of the producer's disk. We ask for two, because a copy is only a neighbour's word, and
because disks fail together. A producer with one neighbour settles for that one after 1.5 s, or a small network could not
lose a node. It does not settle while it has a second neighbour that merely fails to store: three nodes with one broken
disk confirm nothing until it is mended, that node is stopped or `publish_copies` is lowered. With no neighbour it never settles.

At first any producer settled. In mix 78610094 of the second edition a partition left one with a single, hostile neighbour among eight nodes. It confirmed
blocks that no other honest node had, and one was lost for good. Now it settles only if its roster and pins allow no more neighbours than the copies that it wants.

## Whose word

Three signals could have served. Only the last was built.

- **Statuses** say that a neighbour has full rank, which is before the hash and the sync.
- **Holdings** are sent after the sync, but up to 300 ms after, and name only a height. A neighbour may hold another block
  there, if two producers share heights or one has lost its disk.
- **A receipt** names the block's hash ([at first the header's digest](starvation.md#five-fault-mixes)) and is sent the moment that the disk answers. The producer also asks,
  which covers loss, a neighbour that came later and a block that is put again after a restart.

## Receipts that come with the deliveries

**Problem.** Only neighbours sent receipts unasked. The producer polled other witnesses every 20 to 100 ms, so a 201 came 45 to 105 ms later than it could.

| Option | Outcome |
|---|---|
| Poll every 25 ms | Not built: up to four times the requests. |
| A witness sends a direct request of its own | Not built. It is the cheapest under loss, but reaches no hidden producer and none behind a NAT. |
| A witness keeps the request, and replies once it has stored the block | Chosen. It needs no new message, and a request still gets one reply at most. |

A request and its reply both survive 30 % loss only half the time. So the producer opens a wait with one to three requests, by its links' loss, and a witness replies to two.
An opening request names no older block, or it would be answered at once and spent.

| Mean time to the 201, in ms; one run each | Polled | Kept requests |
|---|--:|--:|
| Simulated: 64 nodes, 8 MiB, 1 Gbit/s, 5 % loss, 10 blocks | 305 | 276 |
| The same at 30 % loss | 419 | 358 |
| Simulated: `fast-leader`, 64 nodes, 24 blocks | 378 | 356 |
| Real: 24 processes, 256 KiB, 30 % loss, 30 blocks; both builds side by side, twice | 444, 491 | 379, 372 |

`control_plane/receipts.rs` simulates 40 witnesses. It gives the ms beyond the earliest possible 201, and the datagrams that arrive for one block and one unlinked witness:

| Loss, and time between blocks | Polled | Kept requests |
|---|--:|--:|
| None, 400 ms | 64 ms, 6.8 | 0 ms, 2.0 |
| None, 100 ms | 45 ms, 4.3 | 0 ms, 2.0 |
| 30 %, 400 ms | 105 ms, 5.0 | 18 ms, 4.6 |
| 30 %, 100 ms (an earlier draft, with equal disks) | 90 ms, 2.6 | 5 ms, **4.0** |

So a fast chain under heavy loss pays more datagrams, since one poll used to serve several blocks.
Our first test showed polling as never late: with equal delays and disks, a poll arrived in the very millisecond of the deciding delivery.

## Waiting

The wait begins once the block is on its way, and nothing in spreading looks at it. It holds a height, a hash and a few ids. The
caller gives up the block's bytes, its room for uploads and its turn first, so 256 heights can wait at once. After 10 s
the answer is 503 `unconfirmed`. That is not a refusal: the height is taken and the block may be delivered.

A client that sends one block after another's answer is now slower, by the time that two neighbours need. The lab's clients do not
wait. They begin a block at its time once the one before is signed, and put unconfirmed ones again, lowest first. The checker
had counted only confirmed blocks for `catch-up`, which would now have let some go, so it also counts any that an honest
node has delivered.
