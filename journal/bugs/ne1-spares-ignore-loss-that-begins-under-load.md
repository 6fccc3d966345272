# NE1. Spare fragments ignore a loss that begins while blocks flow

**Status:** fixed. **Found by:** a tester of [ME2](me1-spare-fragments-escape-the-limits.md)'s first fix, on real processes. No release had it.

**How it showed.** With `mtu = 9000`, a node on an ordinary path got 247 of 251 blocks late, and ten gaps, once a loss of 30 % had begun under load.

**Cause.** That fix sized the spares by the loss that a link shows while the node is idle. A busy sender never learnt of the new loss, so nine pieces in ten were lost, and the repairs kept it busy.

**Fix.** We undid that half. Spares follow all loss again, and still count against the grants.

**Test.** `spare_fragments_follow_a_loss_that_begins_while_blocks_flow` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`.

**Cost.** A queue's drops bring spares again. ME2's test passes all the same.
