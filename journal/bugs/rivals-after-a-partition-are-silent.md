# Two sides of a partition that have different blocks for a height never tell their clients

**Status:** fixed. **Found by:** a developer.

**How it showed.** The documents admitted it. After the heal each side kept its own block, and no node said `disputed`.

**Cause.** Two headers met only while they were live. Inventories name heights and no hashes.

**Fix.** Twice a second a node sends a random neighbour keyed fingerprints of 16 random blocks. A neighbour that has another asks for the header, and the dispute floods as usual.

**Test.** `two_sides_of_a_partition_that_have_different_blocks_for_a_height_find_that_out` in `crates/rhizome-lab/tests/control_plane/headers.rs`.

**Cost.** A new frame, of at most 0.7 kB a second for each node, by calculation. [Pruned heights](b33-dispute-at-a-pruned-height.md) were added later.
