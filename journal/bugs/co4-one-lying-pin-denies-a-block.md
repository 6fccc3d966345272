# CO4. One lying pin of five has a follower deny a confirmed block

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** A follower was cut off from four honest pins. The fifth said that it was up to date, and 15 s after a block's 201 the follower was ready and answered 404. Real processes and a mock, 3 runs of 3.

**Cause.** It took half of the pins that were linked, so a cut left the say to whichever remained.

**Fix.** Pins count whether or not they are linked. The node goes by those of the nearest standing while half of them are linked, and otherwise by half of all its pins.

**Test.** `one_lying_pin_of_five_has_no_block_denied_while_the_others_are_cut_off` in `crates/rhizome-lab/tests/control_plane/pins.rs`. The two after it show which outages cost nothing.

**Cost.** A node cannot tell pins that are down from pins that are cut off. So with over half of its nearest pins down, and over half of all, it is not ready and answers 503 in place of 404. It goes on delivering.
One pin of two may still be down. A follower that pins only followers also needs half of them linked, even those that it serves.

**Still open.** A pin does not say which end serves the other, and a node cannot wait for the word of those that depend on it. So two layouts trust under half of the pins:

- Among pins of the node's own standing, the word of one is enough while half are linked. A liar succeeds if those are cut off together with the node, or before their links time out.
  `one_lying_follower_of_five_*_while_all_are_cut_off_together` is expected to fail.
- A sole public pin outvotes any number of followers, by reading.

Asking for half of all would deadlock a follower that serves more nodes than serve it. A cure needs pins with a direction, or witnesses that sign their answers. Neither was tried.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure, and half of it is built. Drawn witnesses sign their newest heights, as [vouchers](../../docs/protocol.md#confirming-blocks).
Let all witnesses sign them, and let pins pass them on. For a 404, the witnesses must also sign a stamp that the follower drew, or a root over many such stamps. A lying pin can then only withhold, which gives 503.
The follower must first know the witnesses in office, which today it may take from its pins. Untried.
