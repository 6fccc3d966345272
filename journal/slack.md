# Old blocks get the slack

**A node neither sends nor requests an old block while a live one can still be on time. Old blocks keep a quarter of the time.** After a simulated heal on crowded machines, the p99 of live blocks fell from 2.40 to 1.35 s, and catching up took 25 s for 19.

Since [only a real shortage slows a catch-up](supply.md), this holds only at crowded nodes.

## The problem

Among 2,965 real nodes, untouched nodes went from 1,370 to 2,010 ms when a sixth returned. Catching up took the cores of live blocks. The uplink's queue puts live blocks first, but on a line with room that holds nothing back.
[The rules for starved nodes](starved-catch-up.md) worked only at the fetcher, only once it counted as starved, and a single search switched them off in a whole region.

## The rule

| | Where |
|---|---|
| A block is *passing* while it is under 1.5 s old, and is undecoded here or lacking at over a quarter of the peers. A light one counts only after 750 ms, or a fast chain would leave no slack. | The multicast's `transfer/passing.rs` |
| Meanwhile old blocks are neither sent nor requested, for at most 3 s at a stretch and three quarters of the time. | Its `slack.rs` |
| A sender's window holds two least round trips and 120 ms at its measured rate. | The mesh's `turns/` |
| After a block has taken over 1 s, pulls stop 300 ms before the next. | The same |
| A block that is sought by hash has a deadline. Its holders do not keep it back, and its windows begin wide. | Both |
| A late block that lacks more than its tail gives way to a newer or a sought one, unless the node is [slow](slow-machines.md). Only a node's own search makes its missed block urgent. | `turns/mod.rs` |

None of it asks whether the node is starved. These rules were built behind a switch, `slack`, which has since been turned on and deleted with the older rules.
With the switch off, two scenarios with starved nodes that return gave the same hashes as before.

## Results

All are simulated, with 8 MiB blocks, 30 % loss and three relays on two cores. A delivery counts if its node was connected from 1.5 s before the publish. Each cell is one run, on seeds that no trial had used.

| | Seed | p99, s: off | On | Late: off | On | Slowest catch-up, s: off | On |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24 of 49 nodes are cut off for 20 s | 101 | 2.40 | **1.33** | 122 of 862 | 0 | 19 | 25 |
| | 102 | 2.25 | **1.34** | 39 of 840 | 1 | 26 | 25 |
| | 103 | not run | **1.35** | | 2 of 851 | | 27 |
| That, and a sixth are killed and a tenth paused | 101 | 2.37 | **1.49** | 142 of 941 | 9 | 19 | 25 |
| | 102 | 2.63 | **1.46** | 135 of 926 | 8 | 20 | 26 |
| A sixth of 61 die | 101 | 1.62 | 1.62 | 5 of 414 | 5 | | |

Those runs had no exception for blocks that are sought by hash. One came a second late from a holder of a fast chain, so we added the exceptions. With them the runs with all faults missed 1.5 s:

| | Seed | p99, s | Late |
|---|--:|--:|--:|
| The cut | 101 | 1.35 | 0 of 862 |
| All faults | 101 | 1.61 | 16 of 941 |
| | 102 | 1.55 | 11 of 926 |

We suspect that flooded searches now get past the holders' wait, and did not play each exception by itself.

In the trial that came first, each part was played by itself at the returning nodes, on two seeds:

| | First block's p50, s | Later p99, s |
|---|---|---|
| None | 2.92; 2.24 | 2.33; 2.36 |
| The sender waits | 2.70; 2.03 | 1.56; 1.78 |
| Others' searches are not urgent | 2.39; 2.27 | 1.45; 1.78 |
| A lost block gives way | 1.44; 1.28 | 2.10; 1.65 |
| The window by rate, without the sender's wait | 3.30; not run | 3.07 |

That trial gave ME3's node 11 and 22 gaps on two seeds of four. With [blocks kept by time](retention-by-time.md) it gets every block on all four. A node on 200 Mbit/s still gets its newest 64 within 60 s, and [NE2](bugs/ne2-expiring-blocks-make-live-ones-late.md)'s expected failure passes.

## With strain

The runs above were before the compact format, and before the rules for [slow machines and silent parents](slow-machines.md). These have both, AVX2's costs, and five seeds that no trial had used.

| `scenarios/crowded/`, seeds 201 to 205 | p99, s | Late | Slowest catch-up, s |
|---|---|--:|--:|
| `heal.toml` | 1.25, 1.27, 1.31, 1.34, 1.28 | 6 of 4,255 | 25 |
| `deaths.toml` | 1.29, 1.29, 1.39, 1.37, 1.34 | 0 of 2,070 | |
| `storm.toml` | 1.49, 1.32, 1.33, 1.43, 1.45 | 18 of 4,670 | 25 |
| That with the switch off, on three of the seeds | 2.62, 2.43, 2.53 | 347 of 2,798 | 17 |
| With the two cures below, on the three worst | 1.37, 1.36, 1.42 | 5 of 2,797 | 25 |

**The checker's `on-time` holds in all fifteen.** It used to give 12 to 14 s. A block that the partition left unconfirmed was put again after the heal, and that call started the clock at the nodes that had been cut off.
The promise counts from the publish, and owes those nodes the block under `catch-up`. So a repeated call now starts no clock at a node that was away while the block reached another relay. If no relay has had it, the repeat still counts.

Two faults showed in fetches by hash.

- **A sought block's window grew without end.** A sender's rate is kept while old blocks wait, and they wait for a sought one, whose pieces added to it. Requests then timed out at a slow holder, and took a detour.
- **A slow node gained nothing by dropping a late block for a sought one.** In [CP6](bugs/cp6-by-hash-waits-behind-catch-up.md)'s case that took 2.3 s on average over 24 seeds, and broke `by-hash` once. With the switch off it took 2.1 s.
  Such a node now keeps to its late block. On 24 further seeds the mean is 2.0 s with the switch and without, the worst 2.8 and 2.9 s, and none broke. Not letting the sought block wait for a live one gained as much, and was left out since `on-time` ranks higher.

## What is left

- `storm.toml` breaks `neighbours` on three seeds of five, and with the switch off on two of those three. A whole side lacks the block that the cut caught, and takes a [thirteenth peer](bugs/k09-more-than-twelve-peers.md) for it after the heal.
- A [producer's backlog](producer-backlog.md) is still late on crowded machines.
- The sender's quarter and the fetcher's are counted apart, and need not coincide.
- Only about 140 of the lab's tests were played with the switch on. [NE2](bugs/ne2-expiring-blocks-make-live-ones-late.md)'s expected failure then passes, so it must lose its `should_panic`.
- The runs with faults have not been repeated on real machines with these rules.
