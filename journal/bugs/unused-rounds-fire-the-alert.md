# Unused rounds fire `RhizomeGap` for ever

**Status:** fixed. **Found by:** a tester of real hosts' faults.

**How it showed.** With heights of `height * 256 + round`, a flawless chain logged a gap for every pruned block.

**Cause.** Among several producers no header can vouch that a skipped height had no block, so each hole is a `gap`. That is right for clients, but the alert and the log took each for a loss.

**Fix.** The mesh notes a hole as unused when most neighbours list the blocks on both sides of it in a row. Only other holes, and wanted blocks that never came, are logged and counted in `rhizome_misses_total`, which the alert now reads. `gap` events and `rhizome_gaps_total` are as they were.

Our first guess was to go by the next header's `previous`. The test showed that among several producers it is always the height just below. Going by readiness would have fired after each restart, since "ready" covers only 64 blocks.

**Test.** `unused_rounds_are_gaps_for_clients_and_only_missed_blocks_count_for_the_alert`.

**Cost.** Among several producers the alert is silent for a hole below a block that was on disk at the start, and for a disowned block, which neighbours do not list. A window that passes faster than inventories come, about once a second, still fires it.

**Why that stays (B35).** Among several producers no record says whether a hole had a block, so the alert can only go by neighbours' lists, and after a restart they have pruned the oldest holes.
Counting those holes fires the alert at every restart of a chain with rounds. A cure needs a signed record of skips among several producers, which is a change of the wire, and none was built.
Clients are not misled: each such height is a `gap`, and counts in `rhizome_gaps_total`. There is no expected failure.
The Python client's `missed` for [heights whose events the log has forgotten](u22-python-skips-heights.md) has no cure. Its node no longer knows which of them were skipped, and `missed` is the safe side.
