# `fsck` can bring back the note of an earlier clean stop

**Status:** fixed. **Found by:** a tester.

**How it showed.** The inode of `deliveries.stopped` was damaged, the node ran and crashed, `fsck` mended the inode, and `deliveries.log` could not be read. The store then
trusted the mirror, which lacked the last delivery, so it could repeat a delivery or a signature. This came with the fix of [D5](d05-damaged-inode-stops-a-node.md), and was never released.

**Cause.** Only a spare file that exists hides a damaged name. Removing the note left none.

**Fix.** If the note has moved to a spare name, removing it leaves that file empty. An empty note says nothing. Other files that come back so do no harm: blocks are checked against the log.

**Test.** Its own went with the note: a record now counts only once both copies of the log have it. `a_store_goes_on_and_forgets_no_delivery_whichever_inode_is_damaged` in `crates/rhizome-store/src/tests/real_disk.rs` covers the files that are left. A directory stands for the damaged inode; no `fsck` was run.

**Cost.** One empty file after such damage.
