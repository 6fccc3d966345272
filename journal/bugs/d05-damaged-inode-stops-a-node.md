# D5. One damaged inode in the data directory stops a node until the file system is checked

**Status:** fixed. **Found by:** a tester of the store. That the first fix lost blocks was found by a tester of the link and the store.

**How it showed.** With one inode cleared on ext4, the node did not start, stored no block or stayed unready, depending on the file. It gave no wrong answer.
The first fix lost data. One wrong bit in the inode of `blocks` moved the node on to `blocks.spare1`. `fsck` then brought every file back, but the node never looked there again, and others said 404 for blocks that only it held (real processes, 3 of 3).

**Cause.** The kernel refuses every use of such a name, even removing it, and the store's files have fixed names.

**Fix.** When writing, replacing or removing a name fails, and the file system calls its inode corrupt, it goes on as `NAME.spare1`. So do the two folders. A read still fails until then, so the log's rules hold as they are.
A spare file is newer than the one that it hides, but a spare folder begins empty. So each start merges the earlier folders that it can read into the present one: it links each file whose name is free, syncs, and only then removes the old names.

**Test.** `a_node_stores_blocks_although_one_name_in_its_directory_cannot_be_used` in `crates/rhizome-node/tests/disk_faults.rs`, and `a_store_goes_on_and_forgets_no_delivery_whichever_inode_is_damaged` and the two after it in `crates/rhizome-store/src/tests/real_disk.rs`. Real processes on ext4, with the inode of each of eight names cleared in turn after a clean stop: the node started, stored and served its blocks, 8 of 8.
The merging: `blocks_and_evidence_come_back_when_their_inodes_are_mended` and the two after it, in the same file. One starts from the states that a power loss can leave; no power was cut.
Real processes on ext4, with a wrong bit and then `fsck`: the only holder served its blocks again in 3 of 3 runs for `blocks`, and in 1 of 1 for a single file. The merged files were pruned in their turn.

**Cost.** Disk: spare names. Merging needs hard links, and room for the names. Without them the files stay where they are, the node warns, and the next start tries again. A node that crashed, and then finds the inode of `deliveries.log` damaged, still refuses to start, as [for a bad sector](s11-bad-sector-stops-the-start.md): the mirror may lack a delivery that a client has seen.
