# CO2. A successor whose term is far off erases every confirmed block

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Two producers had successive terms, as after a change of key, and the chain was at 10. The successor, with 1 % of the stake, published 140 blocks from 1,000,000 on. All seven nodes pruned blocks 1 to 10, and the producer in office got 409. Real processes, 3 runs of 3.

**Cause.** Such a roster was wholly trusted, which skipped the guard of [X8](x08-far-term-erases-plain-relays.md).
That guard also had a flaw, which [CO3](co3-two-more-ways-into-a-far-term.md) shares: a node that trusted a term took the term's end for the place of the chain. So the next term always looked near, and its first 16 blocks were taken and confirmed.
In the simulator that happened with three terms too. By reading, nodes with a host and nodes without could then lead each other further in.

**Fix.** Only a sole producer makes a roster trusted. A term is near by the heights that were named or have blocks, and the horizon passes the end of a trusted term only with the chain.
A node that was away or wiped follows the members, or its pins, into the next term.

**Test.** `a_sole_successor_erases_nothing_before_its_time` and the two after it, in `crates/rhizome-lab/tests/control_plane/far_terms.rs`. `nodes_that_miss_a_change_of_key_*` and `a_wiped_successor_*` there show that the change of key still needs no position.
`only_a_sole_producer_is_trusted_*` in `crates/rhizome-overlay/tests/roster.rs` used to assert the old default.

**Cost.** If the old key stops over a horizon before its `last_height`, the new key's blocks stay unconfirmed until the roster lowers that height, since this looks just like the attack: `a_successor_takes_over_early_*`.
While both keys are in the roster, nodes ask each other for bulletins, as they do among any several producers. That was not measured.
