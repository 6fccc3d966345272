# OF3 and RE1. An open follower never enters a later producer's term

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A sole producer had handed over to another key, and its blocks were pruned. A new open follower, or one that had been down, got no block in 60 s. Real processes, 3 runs of 3 each.

**Cause.** It went by the witnesses of its own next height, and dropped what those in office signed, which alone could lead it on.

**Fix.** A follower that is not up to date takes the office that its neighbour brings, if its roster wishes for that in its own term or a later one. Only witnesses in office sign, so a false office brings no word.

**Test.** `a_new_open_follower_enters_a_later_producers_term` in `crates/rhizome-lab/tests/control_plane/open_followers.rs`.

**Cost.** It works out the witnesses of up to 64 terms, once for each roster and only in that case.
