# R2, C23, P14. A node is ready, and says 404, while headers that its neighbours hold have not entered

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A node whose position was stale or 0 had none of the newest 64 blocks, said that it was ready, and gave 404 for them. So
did a node for some ms after an absence, and one whose judge had yet to answer.

**Cause.** Readiness and 404 looked only at the table, and not at the gate or at the inventories.

**Fix.** A node is not ready while most neighbours hold a block whose header it has not seen, or that is beyond its horizon, nor while it is
full of blocks above its host's position. A height gives 503 while its header waits for the judge or a neighbour offers it, and beyond the
horizon while most do.

**Test.** `*_far_behind_trusted_producers_*`, `*_waits_for_the_judge_is_not_denied` and
`a_node_that_resumes_is_not_ready_before_it_has_caught_up` in `crates/rhizome-lab/tests/control_plane/readiness.rs`,
`a_node_whose_host_stands_still_*` in `returning.rs` beside it, and the tester's three cases on real processes, one run each: none gave a
false ready or 404.

**Cost.** One hostile neighbour can turn a 404 within the horizon into a 503, [unless a sole producer has skipped the height](v03-liar-keeps-a-height-fetching.md).

**Catching up.** A sole producer [leads such a node](x05-sole-producer-leads-nobody.md). But among several trusted producers that had no position themselves, a node that was given a stale one, or 0, stayed at its horizon.
Following most members there too would bring back [X6](x06-trusted-leap-erases-the-window.md): heights that one producer has filled would count as entered, and erase the node when its host leaps.
Following them without entering any height was [tried and undone](t17-node-never-learns-the-position.md): one producer's far turns then got the others a 409.
It now [fetches what the witnesses hold](../witnessed.md), and its position stays where it is. See `so_it_does_with_several` in `crates/rhizome-lab/tests/control_plane/returning.rs`.
