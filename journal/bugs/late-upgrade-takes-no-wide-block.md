# A node that comes from 0.5.0 after the others takes no new block

**Status:** fixed. **Found by:** a tester of the fixes, before they were released.

**How it showed.** All had the same file. The others read it in full and signed wide blocks, which this node could not check.

**Cause.** The first cure of [UP2](up2-upgrade-splits-a-roster.md) dropped the further generators.

**Fix.** They stay beside the roster, and check other producers' blocks. Only the digest, the text and the node's own pieces are narrow.

**Test.** `a_node_that_reads_its_file_as_0_5_0_did_takes_wide_blocks_too` in `crates/rhizome-lab/tests/control_plane/widths.rs`.

**Cost.** Such a node has another digest than the rest until the file is edited.
