# H2. A stalled reader of the log freezes the node

**Status:** fixed. **Found by:** a tester of faults that other systems have had.

**How it showed.** With the log on a full pipe, the packet thread blocked at its next line. `/livez` was silent, and SIGTERM did nothing.

**Cause.** Each thread wrote its own lines to standard error. The thread of the API likewise waited to send to the service manager.

**Fix.** Lines, panics and the last error go to a queue of 1 MiB that [one thread](../api-reserves.md#the-log) writes. What finds no room is counted. An ending process waits 2 s for the reader. Notices to the service manager never wait.

**Test.** `crates/rhizome/tests/processes/stalled_log.rs`.

**Cost.** SIGKILL or an abort loses the lines that are still in the queue.
