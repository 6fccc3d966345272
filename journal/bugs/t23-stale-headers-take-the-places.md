# T23. After its host leaps, a node is ready without the newest blocks

**Status:** fixed. **Found by:** a tester of the fix of [T17](t17-node-never-learns-the-position.md).

**How it showed.** One of two producers returned. Its host stood still for 300 blocks, and then gave the true position. A minute later the node lacked most of the newest 64, and said ready. Real processes.

**Cause.** Old headers had waited beyond the horizon. At the leap they took all the places of blocks that are not entered, although every neighbour had pruned them. A header that waits for a place does not count against readiness.

**Fix.** A waiting header at such a height is dropped once most neighbours are past it and none offers it.

**Test.** `one_of_two_producers_catches_up_once_its_host_has` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None measured. Places that are filled with blocks which can be had are [X2](x02-unnamed-blocks-compete-for-places.md).
