# B174. A very slow disk, or a card that loses only long runs, makes blocks late

**Status:** open. **Found by:** a reading of the journal.

**How it showed.** Simulated: a node whose syncs take 800 ms has each block of 1 MB after up to 2,047 ms. And a card that loses only segmented sends of over four datagrams keeps its offload, so it loses every long run, as in [H6](h06-lost-offload.md).

**Cause.** A delivery waits for two syncs in turn, the block's and then the log's, which were 1,601 ms of the traced one. And the test of offload has four segments.

**Fix.** None. Running both syncs at once would let a record name bytes that never reached the disk: see [slow disks](../storage.md#slow-disks). That was argued, and not built.

For the card we tried a test of 32 segments once a whole run has been lost. The link then gives offload up, and the other tests of offload pass. It is not in 0.5.0:
a burst of loss takes whole runs too, and each would cost 48 kB at once, up to four times a second on each link. The simulator has no offload, so only real processes can show what that does to `lean` and `polite`.

**Test.** `a_node_whose_syncs_take_800_ms_is_on_time` in `crates/rhizome-lab/tests/simulator/limits.rs` and `offload_that_loses_only_long_runs_is_given_up` in `crates/rhizome-link/tests/link/hosts.rs` are expected to fail.

**Cost.** None.
