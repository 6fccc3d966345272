# NA2. A producer ignores the cancel of a block that waits to be signed

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A block waited for the uplink, and its client cancelled it and got 204. It was then signed and sent in full, and all nodes delivered it. 0.4.0 does the same.

**Cause.** The table remembers the cancel of a block that is not listed, and looked at that only when another node's header came.

**Fix.** A cancel that comes between the `PUT` and the disk's answer takes effect with that answer. The block is still signed and kept. A `PUT` that comes after the cancel sends it, as before.

**Test.** `a_block_that_is_cancelled_while_it_waits_to_be_signed_goes_only_by_hash` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** None.
