# KA2. An inherited stray gets the true leader's block a 409

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** All other judges had refused a block. A witness with 40 % restarted while another was paused. With all up again, the true leader's block at that height got 409.

**Cause.** The witness inherited the stray, and never looked again.

**Fix.** It [goes on asking](../custody.md#what-a-return-leaves-in-doubt), and forgets a block that had no quorum. Meanwhile it abstains at that height, and refuses nothing.
A witness that has put off a rival of its own block abstains too, and refutes nothing. Without that, two restores and a restart confirmed a loser (KD3).

**Test.** `a_stray_that_a_large_witness_has_inherited_shuts_out_no_other_block` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** If the stray's holders and that witness are a quorum, nobody can refute it, and the height is still lost.

[KD6](kd6-second-heir-keeps-a-stray.md) is the same with two restarts.
