# A node whose cores are wholly used misses blocks until the load ends

**Status:** open. **Found by:** a developer, when a test came to fail on its own seed.

**How it showed.** Simulated, twelve nodes on 0.4 cores each need 5.5 s for a block, and get one after another. On seed 1 one node had three blocks only after 58 to 76 s, when the load had ended. The p99 is over 22 s on 4 seeds of 16, and was on 3 of 16 at `4af0e06`, with 28 s at worst.

**Cause.** The node is silent for over 1.5 s at a time, so all its links end at once, again and again. A block that it misses so must wait for cores that the next blocks use wholly.

**Fix.** None was tried.

**Test.** `a_mesh_that_needs_longer_for_a_block_than_the_block_is_live_*` in `crates/rhizome-lab/tests/simulator/congestion.rs` passed by its seed, and is now expected to fail. It has the same limit, and plays further seeds after that one.

**Cost.** None.

**Still open.** All of it. No block is lost while it stays in the window. Give the node more cores.
