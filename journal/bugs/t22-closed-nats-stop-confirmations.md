# T22. A producer behind a closed NAT confirms nothing if a third of its witnesses are behind one too

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** Twelve members were up, five of them behind NATs with no forwarded port. Every block reached all twelve, and every `PUT` got 503 `unconfirmed`. Real processes, 4 puts of 4. 0.2.0 gave 201.

**Cause.** It is a cost of [the witnesses](../../docs/witnesses.md): receipts go straight to the producer, and two closed NATs cannot reach each other.

**Fix.** None was built. Receipts would have to be routed through the mesh, which is a new protocol. The refusal is true, and no block is lost.

**Test.** `a_producer_behind_a_closed_nat_confirms_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Forward the producer's port, or list `witnesses` that it can reach.
