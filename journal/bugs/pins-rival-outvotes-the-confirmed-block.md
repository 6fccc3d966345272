# A pin's rival makes a follower give up the confirmed block

**Status:** fixed before its release. **Found by:** [a second reading](../second-reading-0.4.md).

**How it showed.** Simulated: a pin and its follower had only the confirmed block's header, and a client asked the pin for the loser. The follower dropped that header, stored the loser as the height's own block, and was ready.

**Cause.** A pin [names its rivals](follower-never-hears-of-a-rival.md) to followers. It named them as held, which is a vote, and half of the pins outvote a first header.

**Fix.** A rival is never named as held. The follower first seeks its own header's block by hash. Only if that fails does it take the pin's, as a rival with no receipt.

**Test.** `a_loser_that_its_pin_has_fetched_does_not_make_a_follower_give_up_the_confirmed_block` in `crates/rhizome-lab/tests/control_plane/inquiries.rs`.

**Cost.** A follower whose first header is a dud gets the pin's rival one search, or 5 s, later.
One whose first header is the loser's now delivers the loser if that can be had, as it would if nobody had asked its pin for the winner.
The follower cannot tell the two cases apart. That would take a pin which asks the witnesses for names on its behalf, and none was built.
