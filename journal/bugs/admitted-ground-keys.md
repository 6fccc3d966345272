# Ground keys outrank everyone at a victim

**Status:** open. **Found by:** outside review.

**How it showed.** The best four of 4,000 keys win all four of a victim's random slots among 100 members.

**Cause.** The lot is a hash of two keys and the network's name, all known before a newcomer picks its key.

**Fix.** None.

**Test.** `keys_that_are_chosen_after_the_roster_do_not_win_all_of_a_victims_random_slots` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** None.

**Still open.** Where members join with keys of their choice, an attacker with a few seats can take a chosen node's random slots. Choose the network's name after the keys are in, and pin a few trusted peers. The cure is a salt in the roster that the chain draws after each change. That reshuffles every link at each epoch, and was not tried. The test is expected to fail.
