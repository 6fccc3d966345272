# ST5. A block that only a follower holds is denied

**Status:** fixed. **Found by:** the outside tester of stress and catch-up.

**How it showed.** A follower kept 1,024 blocks, and the members 128. Its pins got an old block from it, and every other node said 404. Real processes, 3 runs of 3.

**Cause.** A member read a follower's offer only for its own host.

**Fix.** It also passes such an offer on for a height that it has pruned, ranked behind those of members. No such block can enter its table, so a follower still has no say in what members deliver.

**Test.** `a_block_that_only_a_follower_holds_*` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`.

**Cost.** A hostile follower can make false offers for pruned heights, as any member could.

**Since then.** [KB4](kb4-new-pin-hides-its-followers-archive.md) has removed the limit to pruned heights.
