# HF5. With no public member, the small side of a partition is ready

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Under the host's finality, seven hidden validators each pinned two. Two were cut off, and said ready 20 s later without the 20 newest blocks. Real processes, 3 runs of 3.

**Cause.** The sample was the node and its own pins, of which two were a majority.

**Fix.** With under two public members, the word also needs most of all members. A node can poll only its pins, so neighbours tell each other whose blocks they have, and as of when (`word/polls/contacts.rs`). The layout stays ready while it is whole, and so does the large side.

**Test.** `the_small_side_of_a_hidden_ring_of_producers_is_not_ready` and `a_member_of_a_hidden_ring_goes_by_most_members` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** A new frame every 150 ms on each link between such members, with 10 bytes for each member. A pin is trusted for what it says of others.

**What the first fix broke.** Pins of 0.6.0 pass nothing on, so the first node of a ring to be upgraded never got ready. An outside tester found that on real processes.
A linked member that is heard for about 2 s and sends no contacts now stands for all, so a side with such a node answers as 0.6.0 does. The test is `a_hidden_ring_stays_ready_while_some_members_pass_on_no_contacts`.
