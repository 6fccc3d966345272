# Young blocks that are not entered find no place in the window

**Status:** fixed. **Found by:** seed 8 of the histories with a fast chain, once [the list of owed blocks](../owed-blocks.md) had reshuffled them (simulated).

**How it showed.** A node that had missed a rush never delivered 18 young confirmed blocks that all three neighbours held. It was ready, and lacked no older block by its own count.

**Cause.** Its host had leapt over those heights, and one of two keepers had not named them. One producer's blocks that are not entered do not count towards the window, so the edge stayed below them all. Above the edge such blocks need places, and those were used up. In the tail, most neighbours' offers would have let them in.

**Fix.** Those offers let a block in at any height that the position has passed, while all blocks fit the tail's limits.

**Test.** `young_blocks_that_most_neighbours_hold_need_no_place_in_the_window` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** A producer and most of a node's neighbours together can fill it up to the tail's limits with such blocks, as they could below the edge.
