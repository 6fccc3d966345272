# LD11. A 33rd rival costs a node the confirmed block

**Status:** fixed. **Found by:** the outside tester of the others' leads.

**How it showed.** A judging node kept 32 rivals, and its client fetched a loser by hash. The node then never delivered the confirmed block of that height, and was unready until over 64 newer blocks had come. Real processes.

**Cause.** Each host had its own rule for which rivals it keeps, and the mesh knew neither. So the table cancelled a block after a rival that was only handed over, and the ledger declined each retry of that rival.

**Fix.** The mesh alone decides, in `table/rivals.rs`, and hosts keep what they are handed. A block with no room goes to its caller, and leaves no trace. The only block of a height that has a header takes none of the 32 places, as in a transport.

**Test.** `a_rival_for_which_the_store_has_no_room_keeps_no_confirmed_block_out` in `crates/rhizome-lab/tests/control_plane/rivals.rs`.

**Cost.** A client that then fetches a second block at each such height can make a node keep one more window. `config check` counts that.
