# JN3. A producer whose clocks stop counts the receipt of a lost disk

**Status:** fixed. **Found by:** the project, which had called it a limit of the design. An outside tester of 0.6.0 showed it on real processes, with a library that stops the clocks.

**How it showed.** A hypervisor paused the producer in mid-`PUT`. A witness that had given its receipt got an empty disk meanwhile, and took office without the block. The producer woke, got one more receipt, and said 201 for a block on two disks of four.

**Cause.** Receipts counted together at once if their givers had been calm for longer than the block had existed. The producer measured the block's age on its own clock.

**Fix.** A receipt names its giver's calm by a number, and counts at once only if the producer had heard that number before it signed the block. No clock is read. See [calms without clocks](../calms-without-clocks.md).

**Test.** `the_receipt_of_a_lost_disk_confirms_nothing_after_a_pause_that_no_clock_counts` in `crates/rhizome-lab/tests/control_plane/stable_quorums.rs`.

**Cost.** One more round trip for the 201 of each producer's first block after a witness has started, or after a handover. A producer's start sends each witness three more small requests. Between 0.6.0 and a later release, every 201 takes that round trip. Deliveries do not wait for it.
