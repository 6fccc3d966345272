# JN13. A rotten file goes unseen for up to 25 minutes in a window of 1 GiB

**Status:** open. **Found by:** a reader of [the journal](../scrubbing.md), for the list of known bugs of 0.6.0.

**How it showed.** By calculation. The node counts the block as stored, and is ready. A read for a client or a neighbour finds the damage at once, so no wrong bytes go out.

**Cause.** The pass over the stored blocks reads 750 kB a second.

**Fix.** None was tried. The newest 64 could be read faster while the disk is idle.

**Test.** `a_window_of_large_blocks_is_read_within_five_minutes` in `crates/rhizome-node/src/runtime/checks.rs` is expected to fail.

**Cost.** None.
