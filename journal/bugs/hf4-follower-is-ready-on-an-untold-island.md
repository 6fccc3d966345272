# HF4. A follower is ready with no block while its pins have no position

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** On an island of lost disks whose hosts gave no position, the members were unready. Their follower had been given 41, held nothing, and said ready. Real processes, 3 runs of 3.

**Cause.** No position counted as "the chain may be new". Only a member's own "ready" checked for one, and the word that it passed on did not.

**Fix.** A chain may be new only at a known position. A word that needs that exception is [passed on as such](../word.md), and counts only at a node for which the chain may be new too.

**Test.** `a_follower_that_knows_of_blocks_takes_no_word_of_pins_that_may_be_founding` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** Behind sentries that have no host, a new chain is ready only once the whole sample answers, or its first block has come.
