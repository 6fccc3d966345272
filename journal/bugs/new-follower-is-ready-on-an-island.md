# A member that becomes a follower says ready on an island

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** A node that had been cut off with its pin for 12 s was taken out of the roster. It said ready for 3 s, without a confirmed block. Real processes, 3 runs of 3.

**Cause.** The pin's last answer as a juror said only what it held. It was then taken for a pin's, which says that it is up to date.

**Fix.** A node that begins to go by its pins drops all answers, and those still on their way.

**Test.** `a_member_that_becomes_a_follower_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** It is not ready for a round trip after that reload.
