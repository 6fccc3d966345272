# B58. A full disk stops pruning if the reserve is of no use

**Status:** fixed. **Found by:** the project.

**How it showed.** On the tests' disk, with the reserve's space taken and the log due for a rewrite, every pruning failed. So nothing was ever freed.

**Cause.** A file went only once its pruning was durable, and that record needed space. The same holds for every record where the file system copies on write.

**Fix.** If the log has twice in a row had no space for a pruning, the node removes the files of that pruning first. The mesh has closed those heights already. Abandoned blocks, and those that are only signed, stay.

**Test.** `a_pruning_frees_space_although_the_log_has_none_for_its_record` in `crates/rhizome-store/src/tests/full_disk.rs`. No real file system that copies on write was tried.

**Cost.** Until the record is written, such a height gives 503 and not 410. After a crash in between, its block counts as lost, and is fetched or pruned again.
A program or a snapshot that takes each freed byte still stops the node: nothing that a node does can make space then.
