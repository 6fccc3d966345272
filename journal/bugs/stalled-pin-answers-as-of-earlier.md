# A pin that was paused makes its follower deny a confirmed block

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A follower said 404 for a confirmed block just after its pin had been paused. Real processes.

**Cause.** The driver read its clock, stalled, and then read a poll that had been sent meanwhile. The answer gave the age of the pin's word by the old time, so that word seemed newer than the request.

**Fix.** The clock is read after each batch of datagrams has been taken from the socket.

**Test.** `a_pin_that_stalls_before_it_reads_a_poll_*` in `crates/rhizome-transport/src/runtime/driver.rs`.

**Cost.** One reading of the clock for each batch.
