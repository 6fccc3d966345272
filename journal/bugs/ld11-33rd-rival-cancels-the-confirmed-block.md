# LD11. A 33rd rival costs a node the confirmed block

**Status:** open. **Found by:** the outside tester of the others' leads.

**How it showed.** A judging node kept 32 rivals, and its client fetched a loser by hash. The node then never delivered the confirmed block of that height, and was unready until over 64 newer blocks had come. Real processes.

**Cause,** from reading. The table cancels a block after a rival that was only handed over, and the ledger declines each retry of that rival for lack of room.

**Proposed fix.** Let a declined rival exclude nothing. It has not been tried.

**Test.** `a_rival_for_which_the_store_has_no_room_keeps_no_confirmed_block_out` in `crates/rhizome-lab/tests/control_plane/rivals.rs` is expected to fail.
