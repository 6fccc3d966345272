# SD6. The lost file of a rival is not fetched again

**Status:** open. **Found by:** the outside tester of disks.

**How it showed.** A node had delivered a loser, and then the confirmed block by hash. It started without the second file. After 75 s the file was not back, and the node was ready with `damaged` and `file_errors` empty. Real processes.

**Cause,** from reading. `take_stock`, `vanished` and `condition` look only at a height's own block.

**Proposed fix.** Keep conditions by name, and seek a lost rival as one that could not be stored is sought. It has not been tried.

**Test.** `the_lost_file_of_a_confirmed_rival_is_fetched_again` in `crates/rhizome-lab/tests/control_plane/rivals.rs` is expected to fail. If its node is made a witness, it inherits the block at its start, and has it again (simulated).
