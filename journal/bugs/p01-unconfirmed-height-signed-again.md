# P1, the rest. A height that was never confirmed can be signed again after a lost disk

**Status:** fixed. **Found by:** outside review.

**How it showed.** A block reaches a few nodes and gets no 201. Those nodes go away, the producer loses its disk, and its client puts other bytes at the height. Nodes then deliver different blocks.

**Cause.** The witnesses knew only of blocks. So to the producer this looked like a history in which the first block was never signed.

**Fix.** [Numbered starts](../numbered-starts.md). We had argued that a fix needs a quorum's round trip before every signature. One for each start is enough, if a producer that has lost its disk then asks its operator.

**Test.** `a_wiped_producer_signs_no_height_again_that_was_never_confirmed` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`, the drawn histories of `starts.rs` beside it, and on real processes `crates/rhizome/tests/processes/starts.rs`.

**Cost.** Such a producer needs `PUT /v1/highest-signed`. [The rest](../numbered-starts.md#costs), and [what remains](image-of-a-running-producer-signs-again.md).
