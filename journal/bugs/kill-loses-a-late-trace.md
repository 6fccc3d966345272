# A kill loses the trace of a block that was late within the last minute

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** Two blocks were late 12 s apart, and the node was killed 12 s later. After its restart the second had no trace. Real processes, 3 runs of 3, and none of 3 with a clean stop.

**Cause.** The recorder writes at most one file a minute, and the next waits in memory.

**Fix.** None. Saving more often would load a node that is already late, for the sake of a diagnosis. A ration of eight files in a row was written and not kept: only eight are stored, so half a minute of late blocks would push out every earlier trace. The documents give the limit.

**Test.** `a_second_late_block_is_saved_within_seconds` in `crates/rhizome-transport/src/runtime/traces.rs` is expected to fail, and `audit/run.py hindsight` shows it.

**Cost.** None.

**Still open.** All of it.
