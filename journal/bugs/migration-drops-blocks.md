# A migration drops the blocks of 0.1.0

**Status:** fixed. **Found by:** reading.

**How it showed.** A directory of format 1 to 4 opened with a warning, and every block in it then gave 410. All nodes upgrade together, so no copy was left.

**Cause.** The mesh cannot parse those headers. The migration raised the floor above them, so that their heights are not signed or delivered again, and a floor removes the files.

**Fix.** The floor still rises, but a record before it *retires* the blocks. Clients read a retired block by height or by hash, checked against the hash in the log. Other nodes cannot fetch it. Retired blocks go when the first later block is pruned, by which time the window would have dropped them anyway.

We did not leave them as deliveries and give only the mesh a higher floor: the log's gaps and the answers for heights between the blocks would then disagree until the first pruning. A folder that is never pruned would have doubled the disk for good.

**Test.** `crates/rhizome-node/tests/formats.rs` opens directories that the old commits wrote, in formats 1, 3, 4, 5 and 6. `crates/rhizome-store/src/tests/migration.rs` cuts a migration short at each operation.

**Cost.** Until the window is full of new blocks, such a node keeps up to two windows on disk.
