# G7. Two of three stop if one of them restarts

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** With one of three nodes down, the producer restarted cleanly. For 70 s it signed nothing, and neither node was ready. Real processes.

**Cause,** from reading. It is deliberate. A node cannot tell that its disk is not an old one, and it may have confirmed a block with the absent witness alone.

**Proposed fix.** None is known that is safe with an old disk. The status could name the witness that is needed.

**Test.** `two_of_three_go_on_after_one_of_them_has_restarted` in `crates/rhizome-lab/tests/control_plane/epochs.rs` is expected to fail.
