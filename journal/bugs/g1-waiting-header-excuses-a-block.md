# G1 = I1. A node is ready without confirmed blocks whose headers wait

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers, and the outside tester of the clients, on real processes.

**How it showed.** A node whose judge had stopped answering was "ready and healthy" with none of the newest 64 blocks. So was a node without a judge, whose headers waited for a place.

**Cause.** Any header in the gate excused its height, as if the client had refused the block.

**Fix.** [Only a cancel or a refusal waives a height](../custody.md#stored-and-waived). The node says how many verdicts it lacks.
That exposed three ways in which a header waited for ever, which the wide mixes found. A height that most witnesses hold now gets a place, and the gate keeps a header that is inherited or is being asked about.

**Test.** `a_node_whose_judge_is_silent_is_not_ready_and_says_why` and `old_blocks_at_heights_that_the_position_passed_over_keep_no_confirmed_one_out` in `crates/rhizome-lab/tests/control_plane/waivers.rs`.

**Cost.** A silent judge makes its node unready. A program that began to judge only once the node was ready must wait for `is_ready_to_judge` instead.
