# R3. A node that has lost its block files says ready at once

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** With `blocks/` deleted and the log intact, `/readyz` gave 200 while 61 of the newest 64 blocks gave 503.

**Cause.** Readiness counted the blocks that had been delivered, and not those that were held.

**Fix.** It counts those that are held.

**Test.** `a_node_that_has_lost_its_block_files_is_not_ready_before_it_has_them_again` in
`crates/rhizome-lab/tests/control_plane/readiness.rs`, and the tester's case on real processes, 1 run of 1.

**Cost.** A node is unready while it fetches a damaged block among its newest 64 again.
