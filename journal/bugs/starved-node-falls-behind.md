# A node whose cores are wholly used misses blocks until the load ends

**Status:** fixed. **Found by:** a developer, when a test came to fail on its own seed.

**How it showed.** Simulated, twelve nodes on 0.4 cores each need 5.5 s for a block, and get one after another. On seed 1 one node had three blocks only after 58 to 76 s, when the load had ended. The p99 is over 22 s on 4 seeds of 16, and was on 3 of 16 at `4af0e06`, with 28 s at worst.

**Cause.** There were four.

1. A packet thread that waits for its core ran every brief job itself, and each made the next ready. So it verified and decoded most of a block in one turn, was silent for over 1.5 s, and lost all its links.
2. A surplus piece that a full inbox dropped counted as one under another manifest. So a block that lacked 12 generations was given up after 4 s.
3. A parent that sent nothing was waited for twice as long as the node had been starved, which is many seconds.
4. A block that had then stopped being live gave way to each newer one, although none could be on time.

**Fix.** The thread keeps its jobs for at most 10 ms of a turn. Only a piece under another manifest ends the wait in line. A sender that has delivered nothing while others brought three quarters of the block gets no such time (R8).
A block that was live, and has waited 1.5 s for cores, does not give way (K6).

**Test.** `a_mesh_that_needs_longer_for_a_block_than_the_block_is_live_*` in `crates/rhizome-lab/tests/simulator/congestion.rs`, unchanged. For the first three causes:
`a_thread_that_waits_for_a_core_returns_to_its_socket_however_many_jobs_are_left` in `crates/rhizome-mesh/src/allowance.rs`, `half_a_block_is_kept_although_*` in `crates/rhizome-lab/tests/verification/waiting.rs`,
and `a_starved_node_leaves_a_parent_*` in `crates/rhizome-mesh/src/transfer/tests.rs`.

| Simulated | Seeds with a p99 over 22 s | Worst p99 | Slowest delivery |
|---|--:|--:|--:|
| Seeds 1 to 16, with the first fix alone | 1 | 30 s | 63 s |
| With all four | 0 | 19 s | 23 s |
| Fresh seeds 17 to 32, before | 6 | 67 s | 73 s |
| With all four | 0 | 21 s | 23 s |

In place of the fourth we tried to end a live block's urgency by the wall clock, which left one seed of 16 at 23 s.

**Cost.** After 10 ms a crowded node hands jobs to its workers again, which costs half as much again. That was not measured on real processes. The margin to the test's limit is under a second on three of the fresh seeds.
