# T11. A follower denies an old block that half of the members hold and half have pruned

**Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, three of seven members had the default window and the rest 1,000. A follower whose pin lacked an old confirmed block said 404, in 5 runs of 5.

**Cause.** The fix of [T7](t07-pins-answer-for-themselves.md) counts those who hold a height and those who have pruned it apart, so neither reaches its threshold.

**Fix.** A pin counts together all who would not deny a height, whether they hold it, have used it or have pruned it.

**Test.** `a_follower_denies_no_block_that_half_of_the_members_hold_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** The follower says 503 for every height below such a one that its pin does not list.
