# T9. Announcing a producer changes who is polled

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** With listed witnesses, a key that was announced for later turned healthy nodes to 503, or nodes that were cut off to ready and 404. Real processes, 3 runs of 3.

**Cause.** The jury went by the lists of the producers that had no `last_height`.

**Fix.** It goes by those whose terms cover the height: the block's for a confirmation, and the one after a node's newest for its polls.

**Test.** `a_producer_that_is_announced_does_not_change_who_is_polled` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** None.
