# SL3. A node that lacks a fifth of the CPU loses half of the blocks

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With four fifths of the CPU that it needs, a member delivered 60 % of what that pays for, where `stable` promises 80 %. Those took 4 to 16 s, and the others did not come while the load lasted.

**Cause.** Checks take turns among blocks, so a whole block waits behind the next one's pieces. The focus governs only requests: parents have pushed half of a block before it gives way, and it is then left half done.

**Fix.** None. The tester tried checking the nearest block first. That gave 69 %, and raised the simulated p99 of `crowded/stolen.toml` from 17 to 23 s. Next to try: a node that is a block behind leaves its trees before the next, and pulls one block at a time.

**Test.** `a_node_that_lacks_a_fifth_of_the_cpu_gets_four_fifths_of_what_that_pays_for` in `crates/rhizome-lab/tests/simulator/slow_hosts.rs` is expected to fail.
