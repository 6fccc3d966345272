# Early headers that wait keep a node from asking for those that its position has passed

**Status:** fixed. **Found by:** a developer, when a test came to fail on its own seed.

**How it showed.** Simulated, as in [the deadlock with a wide horizon](wide-horizon-deadlocks-with-a-host.md), once small missed blocks [no longer gave way](k11-producer-is-refused-after-a-restart.md).
The node's position was 54 and its host's 25. Every neighbour held block 26, and the node never asked for its header.

**Cause.** A node asks a backlist for no header while 17 from there wait in the gate. Early ones, which had no place, made up that number for good.

**Fix.** For a height that the position has reached, only the waiting headers at such heights count.

**Test.** `a_host_gets_its_next_early_block_from_low_in_an_inventory` in `crates/rhizome-lab/tests/control_plane/returning.rs`.

**Cost.** Up to 17 more headers wait for each neighbour, within the same bound.
