# LD9, OP7. A node with an empty disk depends on the first term's witnesses

**Status:** open. **Found by:** the outside tester of the others' leads, and that of the operator's tools.

**How it showed.** Three terms listed different witnesses, and those of the first were stopped in the third. A present witness lost its disk, and after 60 s had no block and no position (LD9). Where each term's only witness was its producer, the first producer never caught up from an empty disk, with all nodes up (OP7). Real processes.

**Cause,** from reading. An empty node wishes for the witnesses of the first height, and learns the epoch and the position only from those. They may be down, or be the node itself.

**Proposed fix.** Ask the witnesses of every term. It has not been tried.

**Test.** `an_emptied_witness_returns_while_the_witnesses_of_the_first_term_are_down` and `the_only_witness_of_an_ended_term_catches_up_from_an_empty_disk` in `crates/rhizome-lab/tests/control_plane/foundings.rs` are expected to fail.
