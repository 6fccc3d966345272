# Sifting goes by each node's past, and makes two rosters of one text

**Status:** fixed. **Found by:** a tester of the fixes, before they were released.

**How it showed.** A producer whose last block had been pruned got a signer from height 1. Nodes that had kept their disks kept its old entry, and others and 0.6.0 took the new one. Its next block was not confirmed.

**Cause.** The first cure of [HF6](hf6-one-entry-stops-a-sifted-roster.md) went by each member's highest block ever, which only some logs have.

**Fix.** Without `signed_up_to`, an entry is sifted only if it would disown a block that the node holds.

**Test.** `blocks_that_are_pruned_do_not_count_without_the_hosts_height` in `crates/rhizome/tests/processes/sifting.rs`.
