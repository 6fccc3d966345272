# An emptied node is healthy without young blocks that only few neighbours keep

**Status:** partly fixed. **Found by:** seeds 1, 20, 22 and 44 of the histories in which features meet (simulated), after the fix of [CR1](cr1-replaced-disks-lose-young-blocks.md).

**How it showed.** Only two of five staked nodes kept a tail. One got an empty disk, and said "healthy" without some young blocks. The manual's recipe would then have emptied the other.

**Cause.** Two rules set minorities aside. A block counted as lacking only if a third of the neighbours with such long windows offered it. And an old block that is not entered came only if most of all neighbours offered it, those with no tail included.
Both were changed together, so which seed needed which is not known.

**Fix.** Any neighbour's offer counts as lacking, for the 30 s after syncing or after the last old block. A block that is not entered also comes if a third of the neighbours whose heights reach that far offer it, the next block was missed too, and the tail has room.

**Test.** `no_mix_of_features_loses_a_young_block_or_gives_a_wrong_answer` in `crates/rhizome-lab/tests/control_plane/feature_mixes/`.

**Cost.** One liar keeps a node degraded for 30 s after each start. A hostile producer with a third of those neighbours can fill unused rounds below blocks that the node missed or found on disk, up to the tail's limits.

**Still open,** with no test yet. A block that is not entered, and that under a third of them offer, does not come, and the node is healthy 30 s later.
