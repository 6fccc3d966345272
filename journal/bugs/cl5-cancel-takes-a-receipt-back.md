# CL5. A confirmed block is `unconfirmed` once witnesses have cancelled it

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** Two of four cancelled a block after its 201. Every later `PUT` of it got 503.

**Cause.** Receipts had their own test of "holds", which a cancel made false.

**Fix.** A witness that has delivered a block vouches for it, whatever its client does afterwards.

**Test.** `a_confirmed_block_that_is_put_again_is_confirmed_although_witnesses_have_cancelled_it` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** None.
