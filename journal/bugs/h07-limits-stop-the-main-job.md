# H7. A limit on threads, or many streams, stops the main job

**Status:** fixed. **Found by:** a tester of faults that other systems have had.

**How it showed.** At a limit on threads nothing was delivered, and `/metrics` panicked. Of 1,000 streams some were closed with no answer, and the 512 that stayed shut out `PUT`.

**Cause.** Each delivery, scrape and reload needed a new thread. All requests shared one pool of seats, whose size ignored the limit on open files.

**Fix.** See [what is set aside](../api-reserves.md).

**Test.** `crates/rhizome/tests/processes/limits.rs`.

**Cost.** Two more idle threads. At the limit, deliveries do not overlap their syncs.
