# A lot keeps a node ready after a handover

**Status:** fixed before its release. **Found by:** reading.

**How it showed.** Of 200 members, only the old and the new witnesses loaded a roster. The new ones were then cut off with the producer, and confirmed a block. The others stayed ready without it.
A 404 by height was never wrong, since it rests on no lot. One by hash needs only "ready".

**Cause.** A lot's word counted for 40 s after a read of the witnesses, whether or not those were still in office. A read of the former witnesses also backed the next epoch's lot.

**Fix.** Each round of the lot also polls seven of the witnesses' seats, the [lookouts](../lookouts.md). Only a read of the same epoch backs a lot.

**Test.** `no_node_that_has_not_heard_of_a_handover_*` in `crates/rhizome-lab/tests/control_plane/drawn_rosters.rs`.

**Cost.** By calculation, 11 % more polls from each such node. Among 3,000 members a witness answers about 260 a second, for 100.
