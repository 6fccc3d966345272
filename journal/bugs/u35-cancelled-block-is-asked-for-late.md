# U35. A block that was cancelled in flight is asked for up to 2.8 s late

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A producer cancelled a block that was partly out, and a neighbour asked for it by hash. At 150 ms and 30 % loss, 4 or 5 of 16 took over 3 s. Without loss 8 MiB took 1.8 to 2.6 s.

**Cause.** No query went out while a live block was on schedule, even if it stood still. A producer that has cancelled serves only those who send one.

**Fix.** Queries resume after 200 ms without progress, for a live block too.

**Test.** `a_block_that_its_producer_cancels_in_flight_is_asked_for_as_soon_as_it_stalls` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the worst of 16 took 1.2 s at that loss, and the worst of 10 without loss 0.6 s.

**Cost.** A node that is asked for a live block by hash sends queries, and may flood one, whenever that block stalls for 200 ms. Not measured.
