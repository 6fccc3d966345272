# UP11, RE5 and MN3. Among 3,000, a new roster, release or address shows only after minutes

**Status:** open. No fix has been tried yet. **Found by:** three outside testers of 0.6.0, on real processes.

**How it shows.**

- UP11: after a restart, a member's third or fourth change of roster was unreported after 30 s.
- RE5: a move that followed nine restarts was followed after 118 s, and after 2 s without those.
- MN3: 40 s after the last of all reloads, `rhizome network` showed 56 % of the stake with the old roster. It does not say that reports are on their way, and `rhizome format` refuses meanwhile.

**Cause.** A member's ration for signing reports, and a node's for taking them, are shares of the period, which is 600 s there. A restart spends two of a member's four. And a node verifies 40 reports a second, so 3,000 take 75 s.

**Cure to try.** Give a change of roster, release or address a ration that does not grow with the roster. Verify faster while a backlog lasts, and let `rhizome network` show that backlog.

**Test.** The two `among_3000_*` and `a_node_verifies_reports_at_a_pace_*` in `crates/rhizome-mesh/src/view/tests.rs` are expected to fail.
