# Ground keys outrank everyone at a victim

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** The best four of 4,000 keys won all four of a victim's random slots among 100 members.

**Cause.** The lot was a hash of two keys and the network's name, all known before a newcomer picks its key.

**Fix.** Each entry may have a `salt`, which goes into its lots. `Roster::sift` draws a newcomer's from the epoch's seed, and a member keeps its own, so no other link changes. One salt for the whole roster would reshuffle every link at each epoch, and split nodes whose rosters differ.

**Test.** `keys_that_are_chosen_after_the_roster_do_not_win_all_of_a_victims_random_slots` and the test after it in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** Roster: a new optional field. API: `sift` takes a seed.

**Still open.** A node cannot tell whether a salt was drawn fairly. Whoever keeps a roster file by hand must draw one for each entry that a stranger sends. `keys_that_are_added_to_a_roster_by_hand_do_not_win_all_of_a_victims_random_slots`, in the same file, shows what happens otherwise, and is expected to fail (a tester of the link and the store found that this case had no such test). An attacker who leaves and joins again gets one new draw for each seat.
