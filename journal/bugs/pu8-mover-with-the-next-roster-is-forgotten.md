# PU8. A member that has moved is forgotten if it loads the next roster first

**Status:** open. No fix has been tried yet. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** A member moves with `advertise`, and loads the roster with its new address before the others do. They go back to its old address. Its links stay up, but once those are down nobody finds it until they reload.

**Cause.** `own_report` in `crates/rhizome-mesh/src/mesh/view.rs` names an address only if that differs from the member's own roster.

**Cure to try.** Name it until the others report the same roster. Naming it whenever the setting is there would be simpler, but each report would then draw a challenge from every member.

**Test.** `a_member_that_has_moved_may_load_the_roster_with_its_new_address_first` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
