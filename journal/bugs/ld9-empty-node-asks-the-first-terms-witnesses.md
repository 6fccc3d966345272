# LD9, OP7. A node with an empty disk depends on the first term's witnesses

**Status:** fixed. **Found by:** the outside tester of the others' leads, and that of the operator's tools.

**How it showed.** Three terms listed different witnesses, and those of the first were stopped in the third. A present witness lost its disk, and after 60 s had no block and no position (LD9). Where each term's only witness was its producer, the first producer never caught up from an empty disk, with all nodes up (OP7). Real processes.

**Cause.** An empty node wishes for the witnesses of the first height, and learns the epoch and the position only from those. They may be down, or be the node itself.

**Fix.** A node that has had no office for 5 s on an empty disk also asks the other public members, and follows most of their stake (`epochs/bearings.rs`). So does a returning witness with a third of the weight.
It follows only to witnesses that its roster wishes for in one of the first 64 terms. To follow the witnesses of any term would have let a far term's producer lead it alone.

**Test.** `an_emptied_witness_returns_while_*` and `the_only_witness_of_an_ended_term_catches_up_*` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** Such a node calls up to 64 more members each second.
