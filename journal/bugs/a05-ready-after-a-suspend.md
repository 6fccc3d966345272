# A5. After a suspend a node says ready without confirmed blocks

**Status:** fixed. **Found by:** outside review.

**How it showed.** Real processes, with 20 s taken out of one node's monotonic clock: it said ready without ten confirmed blocks.

**Cause.** `Instant` stands still during a suspend, so the node saw no freeze.

**Fix.** The packet thread reads `CLOCK_BOOTTIME`, in `runtime/clock.rs` of `rhizome-transport`. All timers of the mesh and its host run on that.

**Test.** `the_clock_counts_the_time_for_which_the_machine_was_suspended` there. No machine was really suspended.

**Cost.** None. A hypervisor that stops all of a guest's clocks still hides its pause.
