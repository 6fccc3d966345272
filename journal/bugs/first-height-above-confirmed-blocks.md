# A roster whose `first_height` is above confirmed blocks hides them

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Blocks 1 to 5 were confirmed, and a reload set `first_height = 6`. A node that had missed 3 to 5 went from 2 to 6 with no `gap`, and answered 410 for them. Real processes.

**Cause.** The watermark passes the heights below `first_height` without a gap, since [they had no blocks](v04-gap-below-the-first-block.md). Nothing checked that.

**Fix.** A reload and a start refuse a `first_height` above any block in the node's log, pruned or not. A log that has forgotten records cannot show where the chain began, so a reload then refuses every rise.

**Test.** `a_first_height_above_a_block_is_refused_by_a_reload_and_by_a_start` and `nothing_raises_the_first_height_*` in `crates/rhizome/tests/processes/membership.rs`.

**Cost.** `ConfigError` has two more variants. A node does not start with such a roster. To name an old chain's true first height takes a restart.

Until [B29](b29-first-height-hides-confirmed-blocks.md) was fixed, there was this too. A node has only its log to go by. It takes the roster's word for heights below all that its log has, as one with an empty disk must.
