# JN5. Young blocks are pruned early on the neighbours' word

**Status:** fixed. **Found by:** a reader of the journal, for the list of known bugs of 0.6.0.

**How it showed.** A block that was missed or found on disk went once most neighbours listed only higher heights. The checker excused every young block beside one hostile node or one lost disk.

**Cause.** That of [CR3](cr3-restart-deletes-young-blocks.md) and [LE4](le4-transports-make-a-node-give-up-young-blocks.md).

**Fix.** As there. The checker has lost that excuse, and its bytes no longer go by `max_block_size`.

**Test.** Those of CR3 and LE4, and `a_liar_that_offers_a_pruned_block_puts_its_gap_off_for_a_bounded_time` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** A liar that offers a pruned block puts a returning node's gap off by `retain_seconds` and a minute.
