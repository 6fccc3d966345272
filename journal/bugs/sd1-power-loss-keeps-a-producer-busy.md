# SD1. After a power loss a producer stays `busy`, although a quorum is up

**Status:** open. **Found by:** the outside tester of disks.

**How it showed.** One of four members kept 64 blocks and the others 128, of which one was down. The producer lost power after 150 confirmed blocks. It then counted 64 as unconfirmed, and every `PUT` got `busy` for 179 s. It took 16 blocks, and was `busy` again. Real processes.

**Cause,** from reading. `confirmed` is never synced, so the start guards the whole window again. One witness has pruned the old blocks and declines them, and only the absent one could make up a quorum.

**Proposed fix.** Put the released height in the log, and guard no recovered block that a witness has pruned. It has not been tried.

**Test.** `a_producer_goes_on_with_a_quorum_after_it_has_lost_the_note_of_what_is_confirmed` in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs` is expected to fail.
