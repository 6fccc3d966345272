# Ground keys outrank everyone at a victim

**Status:** fixed. **Found by:** outside review.

**How it showed.** The best four of 4,000 keys won all four of a victim's random slots among 100 members.

**Cause.** The lot was a hash of two keys and the network's name, all known before a newcomer picks its key.

**Fix.** Each entry may have a `salt`, which goes into its lots. `Roster::sift` draws a newcomer's from the epoch's seed, and a member keeps its own, so no other link changes. One salt for the whole roster would reshuffle every link at each epoch, and split nodes whose rosters differ.

**Test.** `keys_that_are_chosen_after_the_roster_do_not_win_all_of_a_victims_random_slots` and the test after it in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** Roster: a new optional field. API: `sift` takes a seed.

**Limits.** A node cannot tell whether a salt was drawn fairly, so a roster file's keeper must add strangers' entries with [`rhizome roster admit`](init-gives-no-turns.md). `keys_that_are_admitted_to_a_roster_file_do_not_win_all_of_a_victims_random_slots` tests that, and its control shows what pasting them in does. An attacker who leaves and joins again gets one new draw for each seat.
