# SD1. After a power loss a producer stays `busy`, although a quorum is up

**Status:** fixed. **Found by:** the outside tester of disks.

**How it showed.** One of four members kept 64 blocks and the others 128, of which one was down. The producer lost power after 150 confirmed blocks. It then counted 64 as unconfirmed, and every `PUT` got `busy` for 179 s. It took 16 blocks, and was `busy` again. Real processes.

**Cause.** `confirmed` is never synced, so the start guards the whole window again. One witness has pruned the old blocks and declines them, and only the absent one could make up a quorum.

**Fix.** The log records every confirmation, also one that no client waited for, and a start guards no block that the log has as confirmed. The side file stays as a hint for blocks that were set aside.

**Test.** `a_producer_goes_on_with_a_quorum_after_it_has_lost_the_note_of_what_is_confirmed` in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`.

**Cost.** One record for each block that is confirmed in the background.
