# CO4. One lying pin of five has a follower deny a confirmed block

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** A follower was cut off from four honest pins. The fifth said that it was up to date, and 15 s after a block's 201 the follower was ready and answered 404. Real processes and a mock, 3 runs of 3.

**Cause.** It took half of the pins that were linked, so a cut left the say to whichever remained.

**Fix.** Pins count whether or not they are linked. The node goes by those of the nearest standing while half of them are linked, and otherwise by half of all its pins.

**Test.** `one_lying_pin_of_five_has_no_block_denied_while_the_others_are_cut_off` in `crates/rhizome-lab/tests/control_plane/pins.rs`. The two after it show which outages cost nothing.

**Cost.** A node cannot tell pins that are down from pins that are cut off. So with over half of its nearest pins down, and over half of all, it is not ready and answers 503 in place of 404. It goes on delivering.
One pin of two may still be down. A follower that pins only followers also needs half of them linked, even those that it serves.

**Second fix.** A pin that never polls this node, or says in its poll that it has nearer pins, does not depend on this node. If three or more pins of the node's own standing are such, half of those must agree, or half of all.
`one_lying_follower_of_five_*_while_all_are_cut_off_together` now passes, and `a_follower_needs_no_word_of_the_many_that_depend_on_it` shows that no circle waits for itself.
It costs a follower its "ready" while most of those pins have no word themselves.

**Still open.** Two layouts trust under half of the pins:

- Among pins of the node's own standing that pin nothing nearer, the word of one is enough while half are linked. `one_lying_follower_of_four_*_although_none_of_them_pins_a_member` is expected to fail.
- A sole public pin outvotes any number of followers, by reading.

Routes in place of the one bit were worked through and not built. If each node needs half of all pins that have a route without it, three such nodes in a triangle wait for each other. If it needs only those with the shortest route, the liar claims a shorter one.
So a full cure needs the witnesses' signatures, as open followers have them. A pinned follower would then have to know the witnesses in office, and stay unready behind pins of 0.6.0 and in rosters without epochs. That was not tried.
