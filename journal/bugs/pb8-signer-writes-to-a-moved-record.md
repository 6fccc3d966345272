# PB8. A signer whose folder was swapped for a copy signs a height twice

**Status:** fixed. **Found by:** the outside tester of other projects' faults, on real processes.

**How it showed.** A copy took the place of a running signer's folder. The signer went on writing to the old file. After its restart it signed other bytes for a height, and `evidence verify` called the case valid.

**Cause.** The guard against a replaced record asked only whether the open file still had a name.

**Fix.** After each sync, the signer compares the file's device and inode with those at its path. If they differ, or it cannot tell, it signs nothing new.

**Test.** `nothing_is_signed_while_a_copy_has_taken_the_place_of_the_records_folder` in `crates/rhizome-node/src/signer/record.rs`.

**Cost.** Two more `stat` calls a block. A copy that was already stale when it took the record's place is a backup, and as unsafe as any.
