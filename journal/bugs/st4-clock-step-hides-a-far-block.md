# ST4. A clock that is set back hides far blocks

**Status:** fixed. **Found by:** the outside tester of stress and catch-up.

**How it showed.** A member's time of day was set back by 30 s. It then answered 503 by hash, and its follower 404, for blocks that another member held. Real processes, 3 runs of 3.

**Cause.** A flood is signed with the time of day. Others took the earlier times for replays, and dropped them in silence for a minute.

**Fix.** The clock of a node's queries never goes back. After a restart it may, so a neighbour answers a stale query with [a doubt](b20-silence-counts-as-no.md) that has the time it expects, and the asker moves on to that.
A hostile neighbour can so move the clock ahead. Clocks are never compared between nodes, so only the floods that are under way can suffer.

**Test.** `a_clock_that_is_set_back_*` and `nor_does_a_restart_with_an_earlier_clock` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`.

**Cost.** After such a restart, the first far block takes a second flood, which is 1.5 s later.
