# T2. Blocks of a standby, or a forgotten block, pass with no `gap`

**Status:** fixed. **Found by:** testers of the promises, the core and the clients.

**How it showed.** A sole producer was down while another key confirmed ten blocks, and then got its place back. Nodes that had missed the ten answered 410, and reported no gap. So did those that missed an unconfirmed block which a wiped producer then passed over. Real processes, 3 runs of 3.

**Cause.** The fix of [C10](c10-silent-gap-after-a-new-key.md) let a producer exclude all heights above its last block if the roster had one producer *now*.

**Fix.** It excludes heights only above a block that this process has signed, and as far as no roster since has given another producer a term.

**Test.** `the_blocks_of_a_standby_that_a_node_has_missed_are_a_gap` and `so_is_an_unconfirmed_block_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`. `a_wiped_producer_neither_signs_again_nor_denies_*` asserted that the next header names height 4, and now that it does not exclude it.

**Cost.** Heights that a sole producer skips across its own restart are a `gap`.
