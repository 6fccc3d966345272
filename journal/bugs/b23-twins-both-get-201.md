# B23. Two processes with one key both get a 201 for one height

**Status:** fixed. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** In a roster of three, the producer was cut off, and a standby started with its key and an empty disk. Later each reached one of the two others. Both got a 201 at height 3, and after the heal all were ready with two different blocks. A roster of four did not show it. Real processes.

**Cause,** from reading. Two of three are a quorum, and two such quorums may share only the producer. Each process counts that seat for itself.

**Fix.** [Numbered starts](../numbered-starts.md). The standby signs only after the operator's word, and with a higher number. A receipt bears the highest number that its witness knows, and a process with another number needs both other witnesses.

**Test.** `two_processes_with_one_key_confirm_at_most_one_block_for_a_height` in `crates/rhizome-lab/tests/control_plane/signing.rs`, and `of_three_equals_a_superseded_twin_*` and the drawn twins in `starts.rs` beside it.

**Cost.** [That of numbered starts](../numbered-starts.md#costs).
