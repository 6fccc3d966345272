# Solve, then hash: a path not taken

**A data plane that checks pieces by hashes alone costs a fifth of a relay of 0.3.0. We did not take it.** It never remixes a piece that is still coded, and one
attacker outlasts the 100 ms of `cut-off`. We took what else it showed: [pieces move by the run](arena.md).

The code is in [`prototypes/solve-then-hash`](../prototypes/solve-then-hash/README.md). All figures are from 8 cores of a virtual Zen 5 on a shared host, at `9de79311`: 12 real
nodes, 8 MiB every 2 s, 300 Mbit/s and 30 % loss. The host drifts by a third, so only ratios of runs side by side mean anything.

## The problem

[Four looks](cpu.md) at a relay's CPU had found a flat profile, and we blamed the curve and its large field. The prototype was to show what a relay costs without them.

## The design

1. The code is systematic, over GF(256). A piece carries 1,408 bytes where ours carried 1,323.
2. A manifest holds a hash of each of its 32 rows, and a Merkle path to the block's one signature.
3. A plain piece is checked by its hash. Mixes wait until at most 20 of one sender solve for the missing rows, which are then hashed.
4. A relay mixes only rows that it has hashed, below full rank too.

All other inputs of a solve have been hashed, so a false result convicts its one sender. To pass a false row takes a second preimage, and to get an honest relay blamed a collision.
The producer's trapdoor is gone, and so is the batch's error of 2^-40. In 50,000 random generations from two senders, all 26,487 liars were convicted and nobody else.

## What it measured

The mean relay, in ms a block. The roofline is from warm benchmarks, and for the kernel partly estimated.

| | 0.3.0 | Prototype | Its roofline |
|---|--:|--:|--:|
| The curve | 17.9 | 0 | 0 |
| The field, and Reed-Solomon | 26.2 | 4.1 | 2.5 |
| Signatures | 8.6 | 0.1 | 0 |
| BLAKE3 | 2.3 | 4.9 | 2.1 |
| AES-GCM | 10.0 | 6.4 | 3.5 |
| Allocating and copying | 22.2 | 3.4 | 0.5 |
| Protocol logic and runtime | 56.8 | 3.8 | |
| The kernel | 38.4 | 15.6 | 4.4 |
| The store and a client | 7.1 | none | |
| **All** | **189** | **38** | **13** |

| Side by side | 0.3.0 | Prototype |
|---|---|---|
| Relay, ms a block | 164, 186, 205 | 31, 36, 39 |
| With single datagrams | 226, 220 | 50, 50 |
| Producer | 135, 162, 167 | 20, 24, 26 |
| Received, in blocks | 1.30 | 1.42 |

A chain of three without a disk relayed 570, 1,088 and 1,342 MB/s on one, two and four threads, at 5 % loss.

**Our guess was wrong.** The curve and the field are only 41 of the 189 ms. Most of the gain came from one arena for a block, from taking in runs, from a tick of 4 ms, and from
one signature. None of those needs the curve to go. The prototype also lacks the overlay, handshakes, congestion control, pulls and the API, and is told the loss. With those we estimate
65 ms, against 90 to 100 for a node that keeps the homomorphic check.

## Why not

- **A mix that is not yet solved is never remixed,** and recoding before decoding is what Rhizome is for. It would cost little time here: 300 simulated nodes that forwarded nothing below
  70 % of the rank had a p50 of 567 ms for 560, and the same p99.
- **A peer that sends too few false mixes to solve is found out late.** It was cut off after 372 to 431 ms, once the generation had come from elsewhere, and more than 20 of its
  pieces can arrive meanwhile. None is used, but no hash can judge them sooner. Other polluters were cut off within 32 ms.

It would also have needed a binding of pieces to manifests, a way round false parity, and a stable interface for hashing 16 pieces at once.

## Other checks that fail

| Idea | Why |
|---|---|
| Lattice hashes (SIS, Ring-SIS) | They bind only short vectors. By the standard estimate a piece needs a hash of 1,355 to 6,145 bytes: 3.3 to 12.5 times the traffic. |
| A public linear projection, as in ZODA | Elimination forges it: a projection of 128 bits was matched by changing a piece's first 125 bits. |
| A secret projection | Tags for 3,000 nodes add 11.6 blocks to the producer's uplink. |
| Hashes, with the curve only for mixes | A producer can make the two disagree, and then the curve can blame nobody (argued). |
| One check on the curve for a whole block | Pieces would be mixed unverified, to save under 18 ms. |
