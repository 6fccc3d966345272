# JN16. A confirmed block that the witnesses have pruned gets 404 by hash

**Status:** open. **Found by:** a reading of the manual's limits, and an outside tester of 0.6.0 showed it.

**How it showed.** A block had its 201, and all nodes pruned it. A request by its hash then got 404, just as one for a block that never was.

**Cause.** A search that finds no holder ends in `NoBlock::NotFound` once the witnesses lack the block. It does not ask whether they have pruned the height, as a request by height does.

**Cure to try.** Answer 424 `forgotten` below the witnesses' floor. That changes a documented answer, and the Python client's `seek` and `archive` must learn it. `a_node_that_is_in_touch_says_that_nobody_has_a_block` asks at a pruned height, and must then ask at another.

**Test.** `a_confirmed_block_that_the_witnesses_have_pruned_gets_no_404` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, an expected failure.
