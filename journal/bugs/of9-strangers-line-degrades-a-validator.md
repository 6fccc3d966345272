# OF9. A stranger's lossy line degrades a validator

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** One open follower's lossy line made sound validators `DEGRADED`, and `status` called it pinned. Real processes, 3 runs of 3.

**Cause.** `status` blamed every neighbour's line, and took every follower for a pin.

**Fix.** It leaves out strangers' lines and trust, and calls them open followers.

**Test.** `a_strangers_lossy_line_is_no_problem_and_a_pinned_followers_is` in `crates/rhizome/src/commands/status.rs`.

**Cost.** An open follower's `status` no longer names a lossy link to another follower either.

**Still open.** By reading, guests count as links in the check for too few neighbours, and in the alerts `RhizomeHeavyLoss` and that for few neighbours. The metrics would have to tell them apart. No test shows that.
