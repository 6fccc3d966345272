# B23. Two processes with one key both get a 201 for one height

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** In a roster of three, the producer was cut off, and a standby started with its key and an empty disk. Later each reached one of the two others. Both got a 201 at height 3, and after the heal all were ready with two different blocks. A roster of four did not show it. Real processes.

**Cause,** from reading. Two of three are a quorum, and two such quorums may share only the producer. Each process counts that seat for itself.

**Proposed fix.** Number each start of a producer, and let witnesses vouch only for the newest one that they have heard of. It has not been tried.

**Test.** `two_processes_with_one_key_confirm_at_most_one_block_for_a_height` in `crates/rhizome-lab/tests/control_plane/signing.rs` is expected to fail.
