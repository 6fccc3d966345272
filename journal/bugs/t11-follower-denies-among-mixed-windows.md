# T11. A follower denies an old block that half of the members hold and half have pruned

**Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, three of seven members had the default window and the rest 1,000. A follower whose pin lacked an old confirmed block said 404, in 5 runs of 5.

**Cause.** The fix of [T7](t07-pins-answer-for-themselves.md) counts those who hold a height and those who have pruned it apart, so neither reaches its threshold.

**Fix.** None was tried. The next to try is to count them together, in `Polls::add_quorums_word`.

**Test.** `a_follower_denies_no_block_that_half_of_the_members_hold_*` in `crates/rhizome-lab/tests/control_plane/polls.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Give all members the same `retain_blocks`.
