# JN22. With trusted producers and no position, `status` is never healthy

**Status:** fixed. **Found by:** the project, and listed by an outside tester of 0.6.0.

**How it showed.** Under `positions = "trusted"` with several producers, a node that was given no position said `ready, but DEGRADED` for good. The recipes that wait for `ready and healthy` hung, or were cut short into [JN1](jn1-ready-witness-is-not-yet-in-office.md).

**Cause.** The risk that the roster has chosen was reported as a fault of the node.

**Fix.** It is a note, which `/v1/status` has as `position_note`.

**Test.** `trusted_producers_without_a_position_are_a_note_and_no_problem` in `crates/rhizome/tests/processes/position.rs`.

**Cost.** None.
