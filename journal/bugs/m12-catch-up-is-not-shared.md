# M12, M13. One neighbour can take nearly all of a node's catch-up uplink, and all its disk reads

**Status:** fixed. **Found by:** a developer.

**How it showed.** By reading. A neighbour that requests every generation of many stored blocks has thousands of bursts queued, and another's request
waits behind them all. On a slow disk it can also keep all four reads to itself.

**Cause.** Catch-up was served in order of arrival, across all neighbours, and the limit on reads was shared.

**Fix.** Neighbours take turns at the uplink for all that is not live. A neighbour that has no read running may always start one.

**Test.** `a_neighbour_that_has_requested_much_catch_up_only_takes_turns_with_one_that_asks_later` in `crates/rhizome-multicast/src/uplink/mod.rs`, and
`a_neighbour_that_keeps_a_slow_disk_busy_leaves_each_other_one_a_read` in `crates/rhizome-mesh/src/catch_up/loads.rs`. It has no real-process case.

**Cost.** Up to 16 blocks are read at once, in place of 4. Not measured.
