# Two followers that pin each other poll without a pause

**Status:** fixed. **Found by:** a test.

**How it showed.** `followers_that_pin_each_other_do_not_poll_for_ever` failed once the epochs had shifted its random draws. Without them it failed on 3 of 8 seeds, with up to 400 polls in 20 s: one at every upkeep.

**Cause.** A pin that polled in turn also asked the follower that was waiting for it, which then polled in turn. Each round used up a hop, until none was left for the way to the public members.

**Fix.** A poll to the pin that has asked has one hop, and so sets off nothing. A node whose only pin has asked does not poll in turn at all.
