# S2 = C8. A wiped producer signs an old height again although all its neighbours are up

**Status:** fixed. **Found by:** outside review, and by another way a tester of the core.

**How it showed.** Its last turn had left its neighbours' windows, or lay beyond the position that it was given. It signed that height again, and delivered the second block.

**Cause.** It learnt what it had signed only from the headers that neighbours still listed, and guessed the rest from the size of its own window.

**Fix.** Every member keeps each producer's highest header for good, and the producer signs only above those that its witnesses show ([P1](p01-two-confirmations-at-one-height.md)).

**Test.** `a_wiped_producer_signs_no_height_again_*` in `crates/rhizome-lab/tests/control_plane/signing.rs` and `crates/rhizome-node/tests/disk_faults.rs`, `each_producers_highest_header_outlives_its_block_and_the_history` in the store's tests, and the stories `wiped_producer_*` of `audit/power.py`.

**Cost.** 512 bytes in each node's log for every producer that it has ever had a block of. A directory of 0.2.0 knows only the producers of its last 4,096 records.
