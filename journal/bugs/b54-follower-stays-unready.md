# B54. A follower stays unready for blocks that its pins lack

**Status:** fixed. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** A follower started after 60 blocks, and was unready for all of 60 s. It lacked 44 blocks if its pins kept 16, or the one that its only pin had cancelled. By hash it got one at once. Real processes.

**Cause.** Its pins' polls tell it of every block that most witnesses hold, and it gets only those that a pin has.

**Fix.** If no pin offers a needed height for a second, the follower canvasses its pins for the block that the witnesses hold there, and seeks that by hash.

**Test.** `a_follower_gets_ready_although_*` in `crates/rhizome-lab/tests/control_plane/hostless.rs`.

**Cost.** None while the pins offer all.
