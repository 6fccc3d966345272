# HF5. With no public member, the small side of a partition is ready

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Under the host's finality, seven hidden validators each pinned two. Two were cut off, and said ready 20 s later without the 20 newest blocks. Real processes, 3 runs of 3.

**Cause.** The sample was the node and its own pins, of which two were a majority.

**Fix.** With under two public members, the word also needs most of all members. A node can poll only its pins, so neighbours tell each other whose blocks they have, and as of when (`word/polls/contacts.rs`). The layout stays ready while it is whole, and so does the large side.

**Test.** `the_small_side_of_a_hidden_ring_of_producers_is_not_ready` and `a_member_of_a_hidden_ring_goes_by_most_members` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** A new frame every 150 ms on each link between such members, with 10 bytes for each member. Pins of 0.6.0 pass nothing on, so a node that pins under half of the members is unready until enough of them are upgraded. A pin is trusted for what it says of others.
