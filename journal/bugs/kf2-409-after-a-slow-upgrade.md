# KF2. After an upgrade node by node, the producer refuses new heights until it restarts

**Status:** open. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** Four nodes of 0.4.0 with windows of 8 were upgraded 6 s apart, the producer first. New heights got 409 `too_old`, in 6 runs of 6.

**Cause.** Not traced. `chain/recall.rs` keeps each witness's first runs for good.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
