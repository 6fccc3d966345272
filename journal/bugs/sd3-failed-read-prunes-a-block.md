# SD3. One failed read makes a producer prune an accepted block

**Status:** fixed. **Found by:** the outside tester of disks.

**How it showed.** A producer was cut off, and `busy` with a full window. One read of its oldest block got EIO. The next `PUT` got 202, and the block was deleted. No node had it afterwards.

**Cause.** A failed read made the entry `Missing`. Three places each had a test of whether a block still needs its guard, and all three left out such an entry.

**Fix.** One test, `Table::needs_guard` in `table/guard.rs`. A block keeps its guard until a read shows that its file is missing or wrong, which the reader reports by `Mesh::set_lost`.

**Test.** `a_failed_read_does_not_end_the_guard` and `a_block_whose_file_is_lost_holds_nothing_back` in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`.

**Cost.** An unconfirmed block that stays unreadable holds its producer back like one that the witnesses pass over: for a minute once later blocks are confirmed.
