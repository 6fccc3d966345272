# Many small producers can erase the nodes that have no host

**Status:** fixed. **Found by:** reading, once the witnesses had stakes.

**How it showed.** Four of seven producers with 3 % of the stake were over a third of the keepers. They could name far heights, sign there, and so close every block of a relay.
Their blocks at heights that never began also counted towards any node's window.

**Cause.** Both rules counted producers.

**Fix.** Both [count stake](../keepers-by-stake.md).

**Test.** `four_of_seven_producers_with_three_percent_*` in `crates/rhizome-lab/tests/control_plane/hostless.rs`, `that_third_is_of_the_stake` in `crates/rhizome-mesh/src/gate/tests.rs`, and the lots in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** None with equal stakes.
