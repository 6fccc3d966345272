# B76. After a double signature, a plain `GET` goes on giving the loser

**Status:** open. No fix is possible for the deliveries. **Found by:** the project.

**How it shows.** A producer signs two blocks. Nodes deliver different ones, and a `GET` without a hash gives each node's own, also once the other is confirmed.

**Cause.** A node delivers the first whole block of a height, before any is confirmed.

**Why no fix is possible.**

1. A node that has one signed block, and has heard of no other, cannot tell this run from one with an honest producer. In that run it must deliver on time, even if no quorum is in reach. So it delivers here too, and a producer that shows two nodes two blocks makes them differ.
   Waiting for a confirmation would be a round of consensus before every delivery, and would stop all blocks without a quorum.
2. Once it has delivered one, it may not deliver a second unasked. A plain `GET` that changed its bytes would do that, and would contradict the `delivered` event that the client has.
3. The confirmed block need not be the one that the consensus chooses, so switching would not make the answer right either.

What a node can do is tell its client, and it now does so [after an absence](g10-returning-follower-is-told-of-no-dispute.md) and [after a pruning](b33-dispute-at-a-pruned-height.md) too. A `GET` with `?hash=` gives the chosen block.

**Test.** The `equivocator` attack checks one delivery, the dispute and the fetch by hash. `a_request_without_a_hash_gets_the_same_bytes_everywhere_or_none` in `crates/rhizome/tests/processes/by_hash.rs` is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds for deliveries, but misses a third answer. A node that has evidence for the height could refuse a plain `GET`, which contradicts no event; clients that go by height would then have to give the hash. That is untried.
