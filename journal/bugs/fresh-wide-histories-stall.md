# Fourteen of 5,000 fresh wide histories stall, or are ready without a file

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories) on the release's code, in simulation.

**How it showed.** Seeds 200,000 to 204,999. No block was lost.

| A minute after the last fault | Seeds |
|---|---|
| A node behind pins is not ready, as in [seed 100,161](follower-stalls-behind-a-short-window.md) | 201,937, 202,811, 202,924, 203,288, 203,992, 204,918 |
| A public member still lacks blocks, and is not ready | 202,389, 203,292, 203,500 |
| Witnesses have not taken office in a handover or a refounding | 201,152, 203,277 |
| All are ready, and the history still counts as stalled | 203,397 |

In 200,168 and 203,979 a node was ready although it had lost the file of a confirmed block, for which it would have said `fetching`.

**Cause and fix.** There were eight causes, all in the node. [The stalls](../stalls.md) has each with its seeds and its cure.

**Test.** `crates/rhizome-lab/tests/control_plane/stalls.rs`, and two unit tests that the same page names.
