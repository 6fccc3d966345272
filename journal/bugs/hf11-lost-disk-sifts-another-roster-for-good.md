# HF11. After a lost disk, the manual's remedy for a sifted roster is refused

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** Roster 2 admitted a validator, whose entry had gone bad in roster 3. A node lost its disk, and its client put roster 3 again, sifted and numbered. That got a 200 for a roster without the validator. Another node's roster, unsifted, then got 409 `older_roster`. The node stayed unready.

**Cause.** Sifting reads the roster in force, here the old file, and nothing checks that it is the previous one. `check_number` then defends the outcome, since the numbers are equal.

**Cure to try.** Let a sifted `PUT` name the digest that it follows, and refuse it on any other. See [the one rule for rosters](up7-reload-takes-a-roster-that-stops-the-next-start.md).

**Test.** `a_node_that_has_sifted_against_an_old_file_takes_another_nodes_roster` in `crates/rhizome/tests/processes/roster_doors.rs`, an expected failure.
