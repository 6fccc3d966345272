# RE6. `config check` takes minutes for many producers with a list of witnesses

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** With 1,000 producers that list 32 witnesses, of which 100 have a `first_height`, the check had not ended after 60 s. A start took under 1 s, and the check without the lists under 3 s. With 3,000 producers and no terms it took 27 s.

**Cause.** `succession::warnings` calls `Roster::heeds_list` for each producer and each edge of a term, and each call reads every producer's list.

**Cure to try.** Work it out once for each edge.

**Test.** None is reliable. The bug is only a cost, and nothing counts those calls, so a test would have to read a clock.
