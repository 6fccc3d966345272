# KB4. A pin with an empty disk denies its follower's archive

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** The pin had a longer window than the others. The archived blocks got 404 by hash.

**Cause.** `heeds_follower` goes by the pin's floor.

**Fix.** `prototypes/unmerged` has one, which no tester has seen.

**Test.** None yet.

**Cost.** None.
