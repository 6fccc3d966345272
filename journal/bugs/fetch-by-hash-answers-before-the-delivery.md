# A fetch by hash answers before the block is delivered

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A client asked by hash for blocks of 2 MiB while they were being published. 18 of 30 were not yet delivered when it had the 200, although [the guide](../../docs/embedding.md#http-api) says that the delivery comes first. Real processes.

**Cause.** The mesh answers a fetch as soon as the block is whole. The node then waited for the write of a rival, but not for that of a block which it takes unasked.

**Fix.** It waits for that too, until the fetch's own deadline.

**Test.** `a_block_that_came_unasked_is_not_handed_over_by_hash_before_its_delivery` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** A fetch of a block that is still arriving takes two syncs longer. A node whose disk fails or hangs answers 503 `busy` for such a block after 5.5 s, as for a rival, where it gave the bytes from memory. `Mesh::wants` is new.
