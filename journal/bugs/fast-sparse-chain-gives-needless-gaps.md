# On a fast chain that skips heights, a returning node reports skipped heights as gaps

**Status:** fixed, within [these limits](#what-is-left). **Found by:** the audit.

**How it showed.** Real processes: a sole producer signed every third height at 18 blocks a second, with up to four of ten nodes away. They reported 826 gaps for heights that had no block, where 0.3.0 reported one.
A node that was paused for 6 s, or about 110 blocks, reported 83. One with an old or empty disk reported 30 to 90 at each return. No confirmed block was hidden.

**Cause.** It is the cost of [proving skips](../skips.md), which cured [a silent gap](t18-forgotten-header-hides-blocks.md). A node asks about a skip only once it has the header above it, and a witness
that has pruned the height cannot vouch for it. The witnesses go on pruning while the node catches up.
Once witnesses kept their proofs, each empty disk and each long absence still cost a skip one vote for good, until no majority was left.

**Fix.**

- A witness keeps the heights of the last 1,024 skips that it pruned with a proof, in `skips`, and lists them on request. That is its vote. A proof holds for good, and a forgotten one costs only a `gap`.
- A skip is judged by the floor of its own pages. The floor of a later page would void names that were given before the pruning.
- A survey covers 256 blocks at most. One of 4,000 was begun anew every 2 s, and never ended.
- A node copies the proofs that it lacks from over half of the witnesses: below its floor after a start, in each hole between its headers that lasts 1 s, and in each gap.
- A witness lists its proofs above its floor too. One that has taken office with an empty disk has closed those heights, and with a long window it prunes nothing for a long time.
- A survey whose oldest skip is open goes on for the slower witnesses, although newer skips are due.
- The watermark waits 30 s, not 5 s, if a witness has the proof and another has not answered. To wait so long for any absent witness made a node on an island keep too many blocks, and failed `a_node_that_cannot_ask_believes_only_*`, as it is now called.

**What was tried.** Real processes: one `storm` each with `SEED=628064978`, on an overloaded machine. None hid a confirmed block.

| Design | Confirmed blocks | Gaps at skipped heights |
|---|---|---|
| Proofs in memory, from over half | 575 | 242 |
| Proofs on disk, from over half | 1,108 | 54 |
| Proofs on disk, from a third | 1,466 | 0 |
| Proofs on disk and copied, from over half (chosen) | 2,247 | 0 |

A third always has an honest witness, and only liars under a sixth are promised to hide nothing. But three liars of eight then hide a confirmed block, and fail `a_lying_minority_hides_no_confirmed_block_under_a_rivals_skip`.
Nor is it a whole cure: with `SEED=299663538` it gave 72 such gaps for 497 blocks.

With copies, that seed still gave 26 for 2,174 blocks. Two faults fit its record, and each was then shown in a simulation: a survey made way for newer skips as soon as over half had answered,
and a survey of only newer skips ended the wait for absent witnesses. With both fixed, one run gave none for 1,568 blocks.

The run of 2,247 blocks broke the checks `once` and `no_silent_gap` at one node. Its client's cursor was refused after an old disk, and the log had forgotten its first 414 deliveries by then.
The client had been told of all those heights before. [The guide](../../docs/embedding.md#http-api) allows that, and the checks do not.

**Argued, and not built.**

- *A witness is silent until it has copied.* That gains nothing. An asker gives up early only when over half cannot vouch, and then nobody can copy either.
- *A witness that passed a height undelivered votes that it has given no receipt there.* An old disk says the same, and so does a newcomer of a block that its predecessors confirmed. Such votes add up to a silent gap.
- *Witnesses sign their promises,* so that any one holder can pass a proof on. That alone would shrink the first limit below. It costs a signature for each answer, and a proof must then show who was in office.

**Cost.** The file `skips` of a sparse chain grows by up to 17 KiB. Requests for names and their answers are a byte longer.
After a start or a gap, a node under a sole producer asks each witness once, even on a dense chain. While it waits for an absent witness, it keeps the blocks of up to 30 s more.

**Test.** In `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`: `a_node_that_returns_to_a_fast_sparse_chain_*`, `a_node_that_has_lost_its_proofs_*` and `a_node_proves_a_long_window_of_skips_again`.
For the copies, the four `witnesses_that_*` and `a_full_table_waits_*`. In `worst_cases/pruned_skips.rs`, `empty_disks_copy_no_lie_of_a_minority` and `the_slowest_witness_is_heard_*`.

## What is left

Node A has a header that skips height h, and no proof. Let V be the witnesses that vouch for h: they have its proof, or still keep h and have promised it.
A reports a needless gap at h only if the members of V that it hears before its wait ends, itself included, have at most half of the weight. That takes one of these:

1. **Half of the weight lacks the proof at one time.** Each of those has lost its disk or has been away for a window, and none has copied in between. Faults that come one after another do not add up.
2. **The witnesses have pruned 1,024 later skips.** Any bounded memory has such a limit.
3. **Too many of V are out of reach for 30 s** while A has 32 blocks too many, or for 5 s if A hears none with the proof. A cannot tell them from dead ones, and its disk is bounded, so some such time is needed.

No rule that goes by these answers can pass h in silence there, and also withstand liars of V's weight. Take two histories:

| | The first | The second |
|---|---|---|
| Height h | Was skipped. | The producer signed A's header on an island with A, lost its disk, and got a 201 at h. |
| V says | "Proven", truly. | "Proven", a lie. |
| The others say | That they cannot tell, having lost or missed the proof. Or nothing. | The same, having lost, missed or pruned the block. |

A has the same disk and gets the same answers in both. The second needs a `gap`, so the first gets one. If A is alone in V, the second history has no liar, and the limit is absolute.
Otherwise the threshold is a choice between needless gaps and the weight of the liars that can hide a block. It stays at half.
`a_node_that_has_lost_its_proofs_*` plays the first history, and `a_lying_minority_hides_*` the second. `one_witness_that_keeps_its_proofs_is_enough` is expected to fail.
