# P1, the rest. A height that was never confirmed can be signed again after a lost disk

**Status:** open. **Found by:** outside review.

**How it showed.** A block reaches a few nodes and gets no 201. Those nodes go away, the producer loses its disk, and its client puts other bytes at the height. Nodes then deliver different blocks.

**Cause.** To the producer this looks exactly like a history in which the first block was never signed.

**Fix.** None is possible without a quorum's round trip before every signature, which would also silence a producer on the small side of a partition: see [the argument](../../docs/guarantees.md#limits-of-the-design).
It is narrowed: any one witness that answers within a second and has the first block prevents it, only the second block can be confirmed, and nodes [say `disputed`](rivals-after-a-partition-are-silent.md).

**Test.** `a_wiped_producer_signs_no_height_again_that_was_never_confirmed` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`, expected to fail, and the audit's programme `forgetting`.

**Cost.** None.

**Still open.** After a producer has lost its disk, nodes may deliver different blocks at a height that had no 201, and say `disputed`. Put the same bytes until you have a 201 or a 409.
