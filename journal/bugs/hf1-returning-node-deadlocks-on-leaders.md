# HF1. A returning node deadlocks with a host that learns its leaders from the chain

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A node missed 500 blocks. Its host executed in order, and named leaders 25 heights ahead. After a few blocks the next never came, although its leader was named and all neighbours held it.

**Cause.** Old headers were drawn at random, with or without a leader. Once 17 waited for a neighbour, that was asked for no more. They waited for the host, which waited for a block that was not drawn.

**Fix.** The heights next to the host's own position are always requested, and no old one without a leader is. A new list puts its heights in line at once. See [the list of owed blocks](../owed-blocks.md).

**Test.** `a_host_that_learns_its_leaders_from_the_blocks_gets_each_next_one` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** None known.
