# KD6. Two witnesses that have inherited a stray keep each other from refuting it

**Status:** partly fixed. **Found by:** a tester of [KA2](ka2-inherited-stray-shuts-out-a-block.md)'s fix, on real processes.

**How it showed.** While one witness was away, a second restarted and inherited a stray, and then a third inherited it from the second. With all up again, the true leader's block at that height got 409. 0.4.0 gives 201.

**Cause.** A witness judged an inherited block by the newest answers alone. The third witness had denied the stray when the second returned, and named it later.

**Fix.** Denials count from the witness's start on (`epochs/denials.rs`). It gives no receipt for a block that it has only inherited, so that had its receipt before the start or never.
A witness that has waited for an absent one asks for 25 s longer, and so hears that the first heir has forgotten the block.

Not naming inherited blocks would hide a winner from the next restored witness. Marking them in the answers does not help either: two restores after a true confirmation give the same marks.

**Test.** `nor_does_one_that_a_second_witness_has_inherited_from_it` in `crates/rhizome-lab/tests/control_plane/returns.rs` was an expected failure. It now demands the 201 within 12 s, and no refusal.
The 201 takes 10.4 s (simulated), so the first `PUT` still ends in `unconfirmed`, and `nor_does_that_one_cost_the_other_block_its_first_put` is expected to fail.

**Cost.** The other block waits up to 10 s for each further heir. A block that has truly lost gets its 409 up to 25 s later.

**ND3.** Denials were not on disk. If the first heir restarted again before the absent witness was back, the other block got 409 as before (real, 2 runs of 2). A witness with a third of the stake now [saves them](../stable-quorums.md#denials-on-disk), and `nor_does_it_after_the_first_heir_has_restarted_again` passes.

**Still open.** The first `PUT` that ends in `unconfirmed`. By reading, a smaller witness that restarts again also keeps the stray, if a third of the stake held that at its return.
