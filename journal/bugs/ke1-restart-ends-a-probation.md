# KE1, KE2, KE4, KE5. Some leaps lose their probation, or get none

**Status:** fixed. **Found by:** a tester of [the probation](../leaps.md), on real processes.

**How it showed.** KE1: the far blocks were sparse, and two nodes restarted. Both pruned the chain. KE2: the chain leapt from 100,199 to 200,000, and an empty node closed the heights between. KE4: a leap at a chain's second block was final at once. KE5: a node that was away for two leaps in a row pruned the chain.

**Cause.** A node took a leap for its own absence if the witnesses' floors or blocks reached the middle of its hole. An answer that is cut short has a far higher floor, and an empty node's hole begins at 1. A chain with one block had no stride.

**Fix.** An answer says whether its sender has a leap on probation, and nothing is inferred from floors. After one block, the stride is the step from `first_height`.

**Test.** `so_does_one_that_was_away_for_two_leaps`, and `restarts_end_no_probation_of_sparse_far_blocks` and the two after it, in `crates/rhizome-lab/tests/control_plane/leaps.rs`.

**Cost.** A sparse chain that begins at its `first_height` has one probation at its start.
