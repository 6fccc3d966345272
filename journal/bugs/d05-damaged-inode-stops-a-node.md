# D5. One damaged inode in the data directory stops a node until the file system is checked

**Status:** open. **Found by:** a tester of the store.

**How it showed.** With one inode cleared on ext4, the node did not start, stored no block or stayed unready, depending on the file. It gave no wrong answer.

**Cause.** The kernel refuses every use of such a name, even removing it, and the store's files have fixed names.

**Fix.** Not tried. Each file would need a second name.

**Test.** `a_node_stores_blocks_although_one_name_in_its_directory_cannot_be_used` in `crates/rhizome-node/tests/disk_faults.rs`, expected to fail.

**Cost.** None.

**Still open.** After damage to an inode, a node does not start, or says that it cannot store blocks. Run `fsck`, or give it an empty directory.
