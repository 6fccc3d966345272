# KB2. An archive that has returned is not asked again

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** While an archive restarted, its node's client asked for a pruned block. The archive came back, and another node's client then got 404 for that block. Real processes, 3 runs of 3.

**Cause.** A search kept its store's "no" for as long as it lasted, and the node's own call made it last 6.5 s. [DN5](dn5-timed-out-archive-counts-as-no.md) had mended only the lookup that timed out.

**Fix.** Any lookup lapses after 1.5 s. The next query causes a new one, or a doubt if the neighbour's ration is used up. A 404 takes two floods 1.5 s apart, so the second meets no lookup from before the request.

**Test.** `an_archive_that_has_returned_is_asked_again_*` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`.

**Cost.** A node that seeks an absent block looks for it up to four times, where it looked once.
