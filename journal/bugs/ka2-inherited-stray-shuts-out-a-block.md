# KA2. An inherited stray gets the true leader's block a 409

**Status:** partly fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** All other judges had refused a block. A witness with 40 % restarted while another was paused. With all up again, the true leader's block at that height got 409.

**Cause.** The witness inherited the stray, and never looked again.

**Fix.** It [goes on asking](../custody.md#what-a-return-leaves-in-doubt), and forgets a block that had no quorum. Meanwhile it abstains at that height, and refuses nothing.
A witness that has put off a rival of its own block abstains too, and refutes nothing. Without that, two restores and a restart confirmed a loser (KD3).

**Test.** `a_stray_that_a_large_witness_has_inherited_shuts_out_no_other_block` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** If the stray's holders and that witness are a quorum, nobody can refute it, and the height is still lost.

**Still open (KD6).** A second witness that restarts during the same absence inherits the stray from the first, and each then keeps the other from refuting it. `nor_does_one_that_a_second_witness_has_inherited_from_it` is expected to fail.
Not naming such a block would hide the winner from the next restored witness. Left to try: a name says whether its block was inherited, and whether the disk was known to be current.
