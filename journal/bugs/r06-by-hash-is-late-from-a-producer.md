# R6. By hash is slow when only the producer holds the blocks

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A relay asked for 16 blocks of 1 MB that were beyond the others' horizon. The last took about 4 s.

**Cause.** The producer took each block for stranded, ignored the asker's feedback, and sent the blocks live again in turn.

**Fix.** Feedback from a neighbour that has asked by hash is always answered.

**Test.** `blocks_that_only_their_producer_holds_come_by_hash_at_once` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the tester's case held in 3 of 3 runs.

**Cost.** None.
