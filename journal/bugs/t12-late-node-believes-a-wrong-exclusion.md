# T12. A node that returns after a standby's blocks were pruned reports no gap for them

**Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, a sole producer skipped heights just as it was cut off, a standby confirmed blocks there, and the producer got its place back. A relay that had the producer's header, and was away until those blocks were pruned, reported no gap for them. With a longer window it said 404.

**Cause.** Since [T6](t06-cut-off-producer-vouches-for-itself.md) a quorum's answers overrule such a header, but they reach back only to their watermarks.

**Fix.** Members remember who signed the blocks that they prune, in the file `signers`. Their answers list the runs that a sole producer of today's roster did not sign, however old. A third of the jury are enough to overrule a header.
And a node closes excluded heights without a `gap` only if a quorum have answered in the last 5 s, or since they got that far. It waits for that until it has been over its bound for 5 s.
Believing only a quorum that still keeps the heights was rejected: it gives needless gaps wherever windows differ.
Two testers broke earlier forms. A sparse standby's blocks crowded the run out of an answer, so spans are joined and never dropped. Remembering all that answers had listed gave both silent and needless gaps, so a node keeps only
the last answers, and the held blocks that refute one of its headers.

**Test.** `a_node_that_returns_after_a_standbys_blocks_were_pruned_reports_them`, `a_node_that_returns_denies_only_the_proven_*`, `a_node_that_cannot_ask_believes_only_*`, `a_standby_with_more_sparse_blocks_*`, `a_node_that_starts_long_before_*` and both of `a_standby_that_signs_nothing_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** A new file. A node that restarts in a minority and gets over 32 blocks there reports skipped heights as gaps, and keeps the blocks of 5 s more meanwhile. A `Transport` has no disk, and forgets at a restart. So does a member that loses its disk, and with half of the disks lost the gap is silent again.
As with "ready", a node cannot see a cut for 5 s: one whose whole window passes in that time believes the header.

**Since then.** [Proofs of skips](../skips.md) have replaced the file `signers` and the members' memory. The tests stay, but a node that was away now says 503, not 404, for the unused heights of such a skip.
