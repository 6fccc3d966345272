# Embedding under a consensus

> **Partly superseded:** the shared engine (see [hosts](hosts.md)), and votes over TCP (see [votes and changing validators](votes.md)).

**A consensus engine needed blocks by hash, a judge of headers and an archive, and had no use for a disk or an HTTP server.** `Transport` gives it just that.

**The problem.** A first attempt to run Commonware's simplex on a `Node` finalised blocks at once, and then halted in four ways:

| Stall | Cause | Cure |
|---|---|---|
| One equivocating leader stopped an honest validator for good | blocks were named by height | [`fetch` by hash](by-hash.md) |
| With random leaders, one validator took all coming heights | no way to judge a header | [a judge](position.md) that knows each view's leader |
| A validator that returned could not know who had led | a refused header kept it unsynced | `Later`, and `fetch`, which no judge stops |
| 30 s away was fatal | the window is a number of blocks | the host's archive |

It also paid for what no engine's interface asks of its broadcast: two syncs and a second reading of each block, a log, receipts and an HTTP server.

## One engine, two hosts

The packet thread already turned the mesh's events into requests for a disk. Those now go to a `Storage` trait. `Node` implements it with its writers and its
store, and `Transport` in a hundred lines with a map. The socket, workers, publishing and fetching are the same code.

A `Node` on a disk in memory would have been less work, but it would copy and hash every block again, and keep a log that promises nothing.
Building `Node` on `Transport`'s public calls would be neater, but the node writes a block while it arrives and holds its own back until they are synced. Those would have had to become
public, for no other user.

**An archive stores a proof beside the bytes.** Pieces are verified against the producer's signed manifests, which nobody else can make again. `Block::from_parts` checks
both parts, because a node that recoded damaged bytes would be cut off by its neighbours for good.

**A second block for a height is a call of its own.** Simplex may propose twice for a view after a crash, and for it that is no fault. For a `Node` it is one, so only `Transport` has `publish_rival`.

## The relay

The engine elects each view's leader as it enters the view. Wrapping its elector therefore gives the position, the judge's knowledge and the coming leaders, with
no change to the engine. `Plan::Forward` is ignored, since whoever lacks a block asks for it.

## What it measured

`integrations/simplex/tests/stalls.rs` plays the four stalls on real processes. With offers ignored all five of its tests fail. So does the squatter's without the judge,
and the long absence without the archive. [The crate's page](../integrations/simplex/README.md) has the benchmark.

- The first attacker sent its second block 50 ms early. The victim passed it on, so everyone was misled, which is another case. Both are tested now.
- The benchmark's first wire kept one queue for each receiver, so one sender's backlog delayed all. Its figures were thrown away.
- The first block took 11 to 15 s, and we suspected Rhizome. The engine's log showed it ready after 3 s. But the engine's own network dials two peers a second,
  so the first proposal reached 4 of 15 validators and its view timed out. The example now dials faster, and starts once it can reach a quorum.
  The first block then took 4 to 5 s in four of six runs on eight cores, and 14 and 15 s in the others. In the one of those that was logged, the engine's proposal reached only 9 validators:
  peers that dial each other at once both fail, and the last of its 120 connections came up after 10 s or more in every logged run.
- Once producers queued blocks for their uplink, a cancelled block kept its place there, and the next was refused as `Busy`.
