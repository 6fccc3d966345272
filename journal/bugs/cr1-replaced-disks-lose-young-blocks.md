# CR1. Disks that are replaced one by one lose young confirmed blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Four witnesses kept 6,000 blocks for an hour. Each next disk was emptied once all said `ready and healthy`, as the manual says. In the end about 3,000 blocks were at no node.

**Cause.** `status` counted only the window, and at a witness only what its office needs. A newcomer too counted as caught up with its window, so a handover could lose the tail.

**Fix.** Every node counts the blocks of its window and its tail that neighbours offer and it lacks, from [one list](../owed-blocks.md). A newcomer waits until there are none. A witness's vote does not. The offers of few neighbours count only while the node is catching up in fact.

**Test.** `an_emptied_witness_is_healthy_only_with_its_whole_tail`, `a_handover_waits_until_a_newcomer_has_the_tail` and `a_neighbour_that_offers_blocks_which_do_not_exist_*` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** Replacing a disk, and a handover to a new node, take as long as the tail does.
