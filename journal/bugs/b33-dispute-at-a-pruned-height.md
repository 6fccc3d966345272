# B33. Two sides never say `disputed` if one has pruned the height before they meet

**Status:** fixed. **Found by:** the project.

**How it showed.** Simulated: three of eight nodes delivered another block at height 1 while the others went on for 60 blocks, with a window of 8. After the heal nobody said `disputed`.

**Cause.** Fingerprints covered only listed blocks, and the gate dropped every header at a pruned height.

**Fix.** A node remembers the headers of its last 1,024 pruned blocks, and compares those too. See [conflicts](../conflicts.md).

**Test.** `two_sides_of_a_partition_find_their_dispute_although_one_has_pruned_the_height` in `crates/rhizome-lab/tests/control_plane/headers.rs`.

**Cost.** About 0.6 MB of memory, by calculation, and a quarter of the places for fingerprints. A partition that outlasts the window by 1,024 blocks still goes uncompared: any bounded memory has such a length.
A node with a judge compares only one producer's two blocks at a pruned height, since it gets no verdict on another producer's.
