# CL6. A transport drops the only block of a height, and is ready without it

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** At 24 heights, members cancelled a decoy and fetched the true block. From the 17th on they got the bytes, but kept and delivered nothing, and were ready. Real processes, 3 runs of 3.

**Cause.** Every block that came by hash took one of 16 places for rivals. The manual says 32.

**Fix.** The first block of a height that the mesh lists takes no place, since the window bounds those. There are 32 places.

**Test.** `the_only_block_of_each_height_is_delivered_however_many_decoys_came_first` in `crates/rhizome-transport/tests/transport.rs`.

**Cost.** Up to 16 more rivals in memory.

**The rest.** With all places taken, a block at a height that has no listed header was only handed over, and the mesh took it for stored.
Reporting it as unstored was tried and undone. The mesh then fetches every block of a sync again and again, and a hundred blocks of 2 MB took 437 MB.
Now [the mesh has the rule](ld11-33rd-rival-cancels-the-confirmed-block.md), and records no such block. `a_node_is_not_ready_by_a_block_that_it_has_only_handed_over` in `crates/rhizome-lab/tests/control_plane/rivals.rs` tests that.
