# T18. A header that its producer has forgotten hides the gap of confirmed blocks

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** A sole producer signed 14 after 10 on an island, got no 201, and lost its disk. Its client then put 11 to 13, which were confirmed. A relay from the island that was away for a whole window reported no gap for those. Real processes, 3 runs of 3.

**Cause.** The relay believes the header. The same key signed both, so [the members' memory of signers](t12-late-node-believes-a-wrong-exclusion.md) shows nothing.

**Fix.** Members also remember the last 16 stretches of 8 or more consecutive pruned blocks, and their answers list those. That covers a chain with few skips, whose client is the one that comes back for a skipped height.

**Test.** `a_header_that_its_producer_has_forgotten_*`, `members_remember_the_blocks_under_*` and `members_that_restart_just_after_a_skip_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** An answer is a few bytes longer for each stretch. The file `signers` is written when one begins and when it ends.

**Still open.** Blocks that are in no remembered stretch. The members' disks and answers are then the same as if the forgotten header had been confirmed, where a gap is forbidden, and no bounded memory can keep every height.
Doubting each header that a node got just before it went down would cure that, but would give a false gap after most long absences from a sparse chain.
`a_forgotten_header_hides_no_confirmed_block_of_a_sparse_chain` is expected to fail. Never put a height below one that was put before, whether or not that got a 201.
