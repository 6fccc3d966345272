# Keeping blocks by time and bytes

**A node now keeps a block below its window until the block is 120 s old, within the window's own bytes and 8,192 blocks.** It replaces [the blocks that lingered in memory](lingering.md), and the wait for stragglers.

[How long blocks stay](how-long-blocks-stay.md) has since changed the ages, the bytes and the share of the disk.

## The problem

The window counted blocks. At 160 a second it lasted 0.8 s, so a real node that paused for 2 s got final gaps for 346 and 378 confirmed blocks. At a simulated 320 a second, a block that all 32 nodes had delivered
was never confirmed, and then refused. [B127](bugs/b127-burst-prunes-what-an-empty-node-lacks.md), [CP3](bugs/cp3-links-time-out-in-own-socket.md), [CP4](bugs/cp4-starved-follower-gives-up-blocks.md) and [ME3](bugs/me3-hiccups-slow-down-catch-up.md) lost the same race.
A larger `retain_blocks` is no cure. It multiplies the disk for large blocks, and at 1,024 it raised the packet thread's cost from 1.3 to 2.1 ms a block.

## The choice

The old rule still draws a line, now called the *edge*. Between the floor and the edge lies the *tail* (`table/tail.rs`), whose heights are open like any others.

| Question | Answer | Why not otherwise |
|---|---|---|
| Is the tail above the watermark? | Yes | An archive below it was the smaller change. But a pruned height gets no receipt, and a returning node would prune each block as it came, before its client could read it. Argued only. |
| How many bytes? | `retain_blocks` + 30 blocks of `max_block_size` or 8 MiB, whichever is less, window included | `config check` states 5 GiB for the default largest block, and the footprint is 2 GiB. With 8 MiB no load takes more disk by the tail than the target load takes without it. A block's records and last page [count only against the disk](bugs/small-largest-block-cuts-the-tail.md). |
| Whose clock? | The process's own monotonic one, from the header's listing | Headers have no time, and a file's time steps with the clock. |
| And a block that was missed, or found on disk? | It is young until most neighbours have pruned it | Otherwise a restart after a long absence puts its gap off by two minutes. Their word only ever brings back the rule that counts. |
| Small windows? | No tail by default under 64 blocks | That was already read as a wish to save disk. |
| Blocks that are not entered? | They take no places in the tail. One that comes late needs most neighbours' offers | With places, a chain whose hosts name few heights would stop. With no condition, a hostile producer could fill old rounds that never began. |
| How is it kept cheap? | An index of the entries that are at rest (`table/entries.rs`). Work for each block skips those | A second map would be faster, but a scan that forgot it would deny a block. Here a scan that forgets the index is only slow. |

What had to follow:

- A returning node asks for the tail's headers from the oldest up, and for no more while it lacks 256 of its blocks.
- Among several producers, a turn is not left behind by blocks of the last 2 s, and a young block has 5 s to be confirmed. A sole producer still says `busy` by the count, so that a partition abandons none of its blocks.
- The ledger went through all its records in force for each new one. It now sweeps about 256 for each.
- The bound on a slow disk's files is one of bytes, in which each file that awaits its removal counts as a largest block.

## Results

| | Before | Now |
|---|--:|--:|
| Real, 6 nodes, 5 producers, 160 blocks a second: blocks lost after a pause | 346 and 378 after 2 s; 1,457 after 10 s | 0 after 10 s, in six runs |
| Simulated, 16 proposers, 320 a second: blocks confirmed, of 3,200 | `confirmed` broke | 3,200 |
| The same with the tail, but without the rule of 2 s | | 2,456 |
| Simulated, B127: lacking, of 64 | 52 | 0 |
| Simulated, CP3; CP4; ME3's far node: blocks lost | 71 to 96; 34 to 38; 82 | 0; 0; 0 |

The real runs shared three cores with other work, so five of the six reached only 2,049 to 2,826 of their 3,040 blocks.

| Real, 120 blocks of 1 kB a second, a debug build with optimisation | No tail, two runs | 8,192 blocks, three runs |
|---|--:|--:|
| A relay's CPU for a block, ms | 2.38, 2.39 | 2.40, 2.65, 2.70 |
| Its most memory, MiB | 97, 110 | 129, 133, 150 |
| From its restart until it is ready, s | 0.5, 0.7 | 1.3, 1.4, 1.5 |
| Until it is a witness in office again, s, one run each | 0.7 | **8.6** |

Other work kept those cores busy. The runs with a tail had 54, 207 and 290 answers of 503 among 9,300 to 14,500, and those without had 34 and 48 among 3,200 and 8,800. [The block rate](block-rate.md) has the causes.

## What failed

We first played 580 of the control plane's tests with the tail on. Most that failed had waited for a pruning. Four showed faults, which neighbours with long windows could cause before, and the default now did:

- A node whose host said 0 fetched so much of the tail that it called its host behind. It now leaves the tail alone until the host has come.
- A node without a host stopped, since witnessed blocks held their places until the witnesses had pruned them. The edge now frees those.
- "Ready" needed a block that was not entered, just below the heights that the witnesses' word gave places.
- An inventory listed only the tail's entered heights, so nobody asked for those between.

## What is left

- A chain whose blocks are all near `max_block_size` has little tail, and no longer the 32 MiB in memory. At 160 blocks a second the tail ends after 51 s.
- A node without a host fetched only a window of what it missed. [That is fixed](bugs/jn6-node-without-a-host-fetches-one-window.md).
- Neighbours read 32 small blocks a second for a node, and two more for each new block. Behind one pin, a long tail of a chain that has stopped comes slowly.
- A witness that returns [compares the tail's names by digests](block-rate.md). One that lacks the blocks surveys their names at about 1,000 a second. So does a new one, by reading, while a handover pauses confirmations. Closing the tail in place of that would change the witnesses' protocol, and needs a model first.
- The audit's `chores`, `limits`, `ordeals` and `extremes` still count 160 files or blocks, and were not run. Most of the control plane plays without a tail, and half of the wide histories play both ways.

## Tests that changed

Many tests tell a story of a few seconds about what lies beyond the watermark. With a tail they would fail, or pass without getting there. So they set `retain_seconds = 0`, as an operator can, and keep every assertion.

| Test | Change |
|---|---|
| `control_plane/net.rs`, for all its tests | 0 by default. `RETAIN_SECONDS=120` plays any of them with a tail. So `a_fast_chain_leaves_at_most_160_files_on_a_disk` and its sibling still count files, and `young_blocks_stay_within_the_bytes_*` has that bound in bytes. |
| `Net::config` in the node's `disk_faults.rs`; `wiped_producer_at_position_0` and `wiped_producer_among_two` in `audit/power_cases.py` | 0 |
| In `returning.rs`: `return_to_a_fast_chain`, `lost_behind_one_far_pin` and `large_blocks_lacked`, which relied on lingering, and `restart_all_with_position_0` | The default |
| `a_block_that_only_half_of_the_witnesses_show_finds_a_place` | Both |
| B127's, CP3's, CP4's and ME3's expected failures | They pass. In `crowding.rs` these tests and ME3's other one count the blocks that were not delivered, since a count of gaps would now be 0 by itself. |
| `a_full_disk_fetches_the_oldest_blocks_although_a_newer_one_has_precedence` | The newer block is fetched too, since the rule that held it back is gone. |
| The checker's `silent_gap` | A window of later deliveries demands a gap only for a block that is older than `retain_seconds`. At the target load that is no change. |

`control_plane/young_blocks.rs` has the new tests, with one more each in `terms.rs` and `witnessed.rs`.

## A hole between the inventory and the backlists

Seed 7 of the histories with a fast chain found a node that returned empty and never fetched 52 young blocks, although it was ready and its pins held them.
Its position had passed over those heights. Of such heights in an inventory it asked for two windows at most, and backlists serve only what lies below the inventory. Now it asks for all that lie in its tail.

## A neighbour that is still fetching

A block that was missed or found on disk stays young until most neighbours have pruned it. A node read that from their lowest listed heights, but a neighbour that has yet to fetch a height does not list it either.
So a restarted node beside two emptied ones pruned the last copies of 172 young blocks (simulated, `neighbours_that_have_yet_to_fetch_*` in `control_plane/young_blocks.rs`).
A bit of the inventory's flags now says that the sender's watermark is below all its heights, and such a neighbour has no say. That costs no byte, and changes a run only where such neighbours decided.

A producer's wait for receipts still goes by the lowest heights alone, for its 410, but only if they stay so for 10 s. That was left as it is.
Counting them as holders was the other option. Emptied nodes would then keep each other's watermarks down for two minutes, and put their gaps off.

The lead was seed 0 of the fast chains at `232677db`, in which a node pruned four young blocks at the moment when a cut left it one neighbour, whose judge had been silent. That this was its cause is inferred: later changes reshuffled the seed before it was traced.

**The bit came too late once.** In seed 7 at `4050a0dd`, a restored node had the newest 224 headers, and its backlist said so. Then it fetched the header of height 1, and its next inventory no longer had the bit.
Its neighbour put the new bit beside the old page, and pruned 467 young blocks. Two more nodes followed (simulated). The page now carries the bit itself, in where its range begins, which costs no byte.
Forgetting the page when the bit falls would have needed no change of the wire, but fails if an inventory is lost or overtaken.

## At the full rate

On `232677db` with default settings, five real producers of six nodes put 160 blocks a second for 19 s, on ten shared cores, and the sixth node was paused for 10 s. All 3,045 blocks got a 201 and reached every node (one run).
Sixteen simulated proposers of 64 KiB every 50 ms, among 32 nodes, had all 3,200 blocks confirmed with the default window.
