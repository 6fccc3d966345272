# DN1. One skipped height stops a node that has one live pin of three

**Status:** fixed. **Found by:** a tester of the fixes to searches and messages, on real processes.

**How it showed.** All witnesses were up. The node stopped at 291 of 500 blocks, and 81 confirmed ones became gaps.

**Cause.** The fix of RC4. The node could prove no skip, so it took no more blocks once it had two windows, while its pin went on pruning.

**Fix.** A full node gives its skips up once most neighbours have pruned all but its newest half window, or are half a window ahead.
The first version had only the first test. A second tester lost blocks with it beside a pin with a longer window (RT4).

**Test.** `a_follower_that_can_prove_no_skip_keeps_up_with_its_pin` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`.

**Cost.** The skipped heights are then a gap.
