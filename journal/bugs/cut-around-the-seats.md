# A cut around the witnesses' seats leaves nodes ready without a confirmed block

**Status:** fixed. **Found by:** [the audit](../../audit/README.md#results), simulated.

**How it showed.** Of 200 members, the producer was cut off with 43 of the 64 seats, and got a 201. Of the 133 other nodes outside that had no seat, 16 stayed ready, most for 30 s or more.
In a second run, one witness abstained with stamps that were 4 s old, and so made a node unready.

**Cause.** A silent lookout voids no round, so four lookouts among the other 21 seats are enough. By calculation one node in six has those. The seats are public, so a cut can aim at them.
And `Lot::follow_lookouts` moves the lot's word back to before the poll that a lookout names.

**Fix.** The lot's word moves only to a time at which nine of ten lookouts have voted, and never back. If they have not within a second, the node reads all witnesses.

**Test.** Both of `crates/rhizome-lab/tests/control_plane/worst_cases/drawn_seats.rs`.

**Cost.** More polls, above all while many witnesses are down. By calculation, one node in 2,800 still has all its lookouts outside such a cut.
