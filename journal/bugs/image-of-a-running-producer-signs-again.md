# An image of a running producer can sign an unconfirmed height again

**Status:** [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** the project, in the design of [numbered starts](../numbered-starts.md).

**How it shows.** A running producer's disk is copied. It then signs a block or a beginning that reaches no witness which answers later. The copy is restored, passes its start, and signs other bytes at that height. Simulated.

**Cause.** The image has the newest claim, and no witness has a later header.

**Why no rule of a start can mend it.** [The image and all answers are those of a producer that was merely killed](../numbered-starts.md#what-no-rule-can-do), and that one must sign unaided.
A quorum's record of each signature would mend it. That adds a round trip to each block, and a producer without a quorum could send nothing to its own side, as the guarantees say it does. A remote signer mends it too.

**Test.** `an_image_of_a_running_producer_signs_no_unconfirmed_height_again` in `crates/rhizome-lab/tests/control_plane/starts.rs` is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds for an image of the whole device. A copy of the files has other inodes and birth times, so a claim that recorded those could expose `cp`, `tar` and `rsync`. That is untried, and would also stop a directory that was only moved.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. A quorum could reserve heights ahead, at no cost to a block. But every kill would then burn the reserved heights, and a producer that is cut off would stop at their end.
