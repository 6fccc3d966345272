# RC8. Disks that are replaced one by one lose confirmed blocks

**Status:** fixed. **Found by:** the outside tester who recorded requests under faults, on real processes.

**How it showed.** Each of four witnesses got an empty disk once all were healthy again. In the end about a quarter of 96 confirmed blocks were at no node.

**Cause.** A witness took office with the newest 64 blocks, and only closed the older heights.

**Fix.** [A witness stores its whole window by hash](../custody.md#the-estate) before it votes, and is not healthy until then.

**Test.** `a_witness_with_an_empty_or_old_disk_votes_only_with_its_whole_window` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** See [the design](../custody.md#cost).
