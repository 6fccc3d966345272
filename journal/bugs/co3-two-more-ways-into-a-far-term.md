# CO3. Under a third of the stake takes nodes into a far term, which erases them

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** The harm was that of [CO2](co2-successor-erases-the-chain.md), in 3 runs of 3 each on real processes. Members with a quarter of the stake were given a far position, and led a node with half of the stake there, which led the rest.
And two future producers that shared a far term, with 2 of the producers' 27, led all nodes there.

**Cause.** A node counted its own weight for a height that it did not hold. And each term's keepers were weighed only against each other, wherever the chain was.

**Fix.** Beyond the terms that are near, those who lead need over a third of the witnesses' weight without the node's own, or most of the linked pins.
A witness that is out of office and has not caught up also follows over two thirds of the others. Otherwise one with two thirds of the stake would never return from a lost disk.

A far term's keepers count only once the members hold blocks there, or the keepers in office or over a third of all stake name such a height. Nearness alone would have stopped every leap to a new epoch with other producers.

**Test.** `a_quarter_of_the_stake_leads_no_heavy_node_into_a_far_term` and `two_small_producers_that_share_a_far_term_lead_nobody_there` in `crates/rhizome-lab/tests/control_plane/far_terms.rs`. `plain_relays_follow_a_leap_to_new_producers` has what must go on working.

**Cost.** After a leap to new producers with a third of the stake or less, nodes without a host wait until the old producers are given the position too. A follower whose two linked pins disagree about a far term waits for the second.
