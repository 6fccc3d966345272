# B52. A client that has lost a broken stream's bytes cannot fill that height

**Status:** [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** the project.

**How it shows.** A stream breaks off, and its client no longer has what it sent. Every other block at that height gets 409 `conflict`.

**Cause.** The producer has signed the beginning, and readers may have acted on it.

**Why no fix is possible.** A block that begins otherwise is a second signature for the height, and anybody who kept the first has evidence against the producer. No node can know that nobody did.
So the block must begin with those bytes, and only the client can say how they go on. It has to leave the height out, as after any 409.
The node could sync the signed bytes and hand them back. That would help only a client that can finish a block from its bytes alone, and such a client can keep them itself.

**Test.** `after_a_hang_up_the_height_takes_only_a_block_that_begins_alike` in `crates/rhizome/tests/processes/streaming.rs`. `a_client_that_has_lost_the_bytes_of_a_broken_stream_fills_its_height` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds. Any other block at that height is a second signature, and the node cannot know that nobody has kept the first.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. A signed retraction would free the height, but any producer could then show two beginnings and leave no evidence.
