# W1 = W3, W5. The first rules for witnesses let a new key confirm a height again, and left confirmed blocks unconfirmed

**Status:** fixed. **Found by:** a tester of the witnesses.

**How it showed.** After a key was replaced, two blocks got a 201 at one height, among 3 members and among 6. A confirmed block that was put again after a restart, or after its client had hung up, got 503 for ever. None of this was released.

**Cause.** `ask` was the larger quorum, so two `confirm` quorums could miss each other. A rule for blocks from before the start made up for that, but knew only one key, and only of calls that had got that far.

**Fix.** `confirm` is the larger, and the rule is gone. Only two witnesses keep a form of it, which goes by the heights that they reported at the start.

**Test.** `a_new_key_confirms_no_height_that_the_old_one_has_confirmed`, `a_confirmed_block_is_confirmed_again_after_a_restart_by_the_same_witnesses` and `of_two_witnesses_one_confirms_only_a_height_that_neither_had_used_at_the_start` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** Among 6, 9, 12 and so on members, a 201 needs one more witness and a start one fewer.
