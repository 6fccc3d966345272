# D5. One damaged inode in the data directory stops a node until the file system is checked

**Status:** fixed. **Found by:** a tester of the store.

**How it showed.** With one inode cleared on ext4, the node did not start, stored no block or stayed unready, depending on the file. It gave no wrong answer.

**Cause.** The kernel refuses every use of such a name, even removing it, and the store's files have fixed names.

**Fix.** When writing, replacing or removing a name fails, and the file system calls its inode corrupt, it goes on as `NAME.spare1`. So do the two folders. A read still fails until then, so the log's rules hold as they are.

**Test.** `a_node_stores_blocks_although_one_name_in_its_directory_cannot_be_used` in `crates/rhizome-node/tests/disk_faults.rs`, and `a_store_goes_on_and_forgets_no_delivery_whichever_inode_is_damaged` and the two after it in `crates/rhizome-node/src/store/tests/real_disk.rs`. Real processes on ext4, with the inode of each of eight names cleared in turn after a clean stop: the node started, stored and served its blocks, 8 of 8.

**Cost.** Disk: spare names. A node that crashed, and then finds the inode of `deliveries.log` damaged, still refuses to start, as [for a bad sector](s11-bad-sector-stops-the-start.md): the mirror may lack a delivery that a client has seen.
