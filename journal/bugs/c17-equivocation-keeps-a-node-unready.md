# C17. One equivocation keeps a node unready although it has every block

**Status:** fixed. **Found by:** outside review.

**How it showed.** A producer showed one node a dud, and then published properly. That node fetched the true block by hash, and was still
not ready ten minutes later.

**Cause.** Most neighbours offered the height, so the dud was never overlooked.

**Fix.** An offer names only a height. Where a rival is known, a block that has failed twice no longer counts, however many offer that
height. The polls still wait for a block there, and a rival that came by hash will do. The node [fetches one unasked](../inquiries.md).

**Test.** `one_equivocation_does_not_keep_a_node_unready` in `crates/rhizome-lab/tests/control_plane/readiness.rs`. It has no real-process
case.

**Cost.** None.
