# E3. A node is ready while it repairs a block that has only just been published

**Status:** fixed. **Found by:** the sixth edition of the fault mixes.

**How it showed.** Simulated, in mix 2444. A node restarted within a second of a block, found its file damaged, and said that it was ready for the 25 ms of the repair.

**Cause.** By reading: the repair counts as a live block, which `Fetcher::has_caught_up` does not take for missed. The polls had agreed before the damage was found.

**Fix.** A block that was delivered and is not held always counts.

**Test.** `a_node_is_not_ready_while_it_repairs_a_block_that_is_still_live` in `crates/rhizome-lab/tests/simulator/readiness.rs`.

**Cost.** None.
