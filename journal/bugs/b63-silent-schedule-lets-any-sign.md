# B63. A roster with no `schedule` lets each producer take the others' heights

**Status:** fixed. **Found by:** the project, as a documented limit.

**How it showed.** By reading: a roster with several producers and no such line was run as `"any"`.

**Cause.** That was the field's default.

**Fix.** A start, a reload, a `PUT`, `config check` and the commands that edit a roster refuse it if terms overlap. Parsing does not, so `Roster::with_schedule` and evidence against old rosters go on working. A roster that a client gave to an earlier release keeps its meaning.

**Test.** `producers_whose_terms_overlap_need_a_schedule` in `crates/rhizome/tests/processes/admitting.rs`, and `a_saved_roster_without_a_schedule_keeps_its_meaning` in the node's `roster_file.rs`.

**Cost.** Such a network must add the line before it upgrades.
