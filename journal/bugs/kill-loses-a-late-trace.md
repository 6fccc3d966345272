# A kill loses the trace of a block that was late within the last minute

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** Two blocks were late 12 s apart, and the node was killed 12 s later. After its restart the second had no trace. Real processes, 3 runs of 3, and none of 3 with a clean stop.

**Cause.** The recorder wrote at most one file a minute, and the next waited in memory.

**Fix.** Each late block is saved 3 s later. One file a minute stays, and in between each file replaces the one before.
A ration of eight files in a row was written first and not kept: only eight are stored, so half a minute of late blocks would push out every earlier trace.

**Test.** `later_late_blocks_are_saved_within_seconds_and_share_one_file` in `crates/rhizome-transport/src/runtime/traces.rs`.

**Cost.** A node whose blocks are all late writes its recorder every 3 s, without a sync. A kill within those 3 s still loses a trace.
