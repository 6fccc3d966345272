# HF3. One block makes an island of lost disks ready

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Under the host's finality, five of seven lost their disks and were cut off from the others. One new block made them all ready, without the 40 before it. Real processes, 3 runs of 3.

**Cause.** A member stopped counting as empty with its first block, and signing does not wait for "ready".

**Fix.** A disk that begins with no block is *unproven* until it has caught up, or has delivered all the blocks that "ready" speaks of. Its own answers list nothing meanwhile, which 0.6.0 reads as empty too. The empty file `unproven` keeps that over a restart.

**Test.** `one_block_makes_no_island_of_lost_disks_ready_even_after_a_restart` in `crates/rhizome-lab/tests/control_plane/word.rs`. `an_island_of_lost_disks_is_ready_once_it_has_a_whole_window` shows that the wait ends by itself.

**What the first fix broke.** On a chain of under 64 blocks, newcomers or a replaced disk could leave the proven members without a majority while one was down, and nobody was ready. An outside tester found that on real processes.
The chain's first block now proves a disk too, and the proven members need only meet every quorum. The test is `newcomers_keep_a_young_chain_ready_while_a_member_is_down`.

**Still open, and new with the fix.** If a chain's first height has no block, a member is down, and under a third of the sample is proven, "ready" comes after 64 blocks in place of one. The mark is written at the start, but the first block does not wait for it.
