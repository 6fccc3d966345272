# A sentry's metrics show a hidden validator's address

**Status:** fixed. **Found by:** an outside tester who played the operators.

**How it showed.** Each `rhizome_neighbour_*` series had the neighbour's address as its label, so shared monitoring learnt where a hidden validator was.

**Fix.** For a hidden member or a follower, the label `address` has the key. [The decision](../safe-defaults.md#metrics) says why the label keeps its name.

**Test.** `a_sentrys_metrics_name_hidden_members_and_followers_by_their_keys` in `crates/rhizome/tests/processes/pins.rs`.

**Cost.** Those series begin anew at the upgrade.
