# KB2. A block of an archive that has just returned gets a 404

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** The archive's own node had asked for the block a moment before, while the archive restarted.

**Cause.** That lookup stays `Done` for later queries.

**Fix.** `prototypes/unmerged` has one, which no tester has seen.

**Test.** None yet.

**Cost.** None.
