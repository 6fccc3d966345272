# JN1. A witness says "ready" before it is back in office

**Status:** fixed. **Found by:** the project. An outside tester of 0.6.0 showed it on real processes.

**How it showed.** A witness with a new disk got a rival of a confirmed block, and so lacked no height. `/readyz` said 200 and `rhizome status` exited with 0, while it was still copying the confirmed block. The operator restored a second disk, and the rival got a 201 too.

**Cause.** "Ready" covered the newest 64 heights, and not what a witness has vouched for. Only the words `ready and healthy` did, and scripts go by the exit code.

**Fix.** A witness passes `/readyz`, `rhizome status` and `Node::readiness` only once it has been in office since its start. `rhizome status` also exits with 1 while a witness has blocks left to copy or rule out.

- A quorum still forms, since neither taking office nor signing waits for a health check.
- The condition ends for good once the node has met it, so a handover makes no running node unready.
- A witness whose handover the others have abandoned has no office to wait for. Neither has a `Transport`: once those watched epochs, CI found that one with stake never passed its health check.

**What failed.** Our first version put the condition into the mesh's own readiness, so that `ready()` and 404s waited too. Four simulated tests showed what that does to clients.
In two, a host at position 0 never saw its node ready, since the node had filled its room before it took office. A host that awaits `ready()` would have deadlocked. In a third, a client could no longer get its node ready by cancelling a block that did not come.
So `ready()` and 404s are as they were, and the health check leaves out blocks that the node's own client has cancelled.

**Tests.** `crates/rhizome-lab/tests/control_plane/resuming.rs`, and `a_witness_with_an_empty_disk_passes_its_health_check_only_once_it_is_in_office` in `crates/rhizome/tests/processes/starts.rs`.

**Cost.** A witness with an empty disk passes `/readyz` only after it has copied its whole window and not just the newest 64 blocks.
