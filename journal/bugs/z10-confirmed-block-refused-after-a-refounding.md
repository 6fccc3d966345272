# Z10. A confirmed block gets 409 after a refounding

**Status:** fixed. **Found by:** the outside tester of the operator's tools, on real processes.

**How it showed.** Every node held the newest block. After `refound --above` its height, the same `PUT` got 409 `too_old`.

**Cause.** A refounding closes all heights up to `above`, and the producer did not remember its own 201.

**Fix.** The producer [logs each confirmation](../custody.md#409), and answers 200 where it would have refused such a block.

**Test.** `a_confirmed_block_that_is_put_again_after_a_refounding_and_a_restart_is_not_refused` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** One more record in the log for each block. A producer that has lost that record, with its disk or in a power loss just after the 201, still gives the 409.
