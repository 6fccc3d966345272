# B54. A follower stays unready for blocks that its pins lack

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** A follower started after 60 blocks, and was unready for all of 60 s. It lacked 44 blocks if its pins kept 16, or the one that its only pin had cancelled. By hash it got one at once. Real processes.

**Cause,** from reading. Its pins' polls tell it of every block that most witnesses hold, and it gets only those that a pin has.

**Proposed fix.** Let a follower seek such blocks by hash through its pins. It has not been tried.

**Test.** `a_follower_gets_ready_although_its_pin_keeps_fewer_blocks` and `a_follower_gets_ready_although_its_only_pin_has_cancelled_a_confirmed_block` in `crates/rhizome-lab/tests/control_plane/hostless.rs` are expected to fail.
