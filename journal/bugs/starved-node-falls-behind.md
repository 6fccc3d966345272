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
`a_thread_that_waits_for_a_core_returns_to_its_socket_however_many_jobs_are_left` in `crates/rhizome-multicast/src/allowance.rs`, `half_a_block_is_kept_although_*` in `crates/rhizome-lab/tests/verification/waiting.rs`,
and `a_starved_node_leaves_a_parent_*` in `crates/rhizome-multicast/src/transfer/tests.rs`.

| Simulated | Seeds with a p99 over 22 s | Worst p99 | Slowest delivery |
|---|--:|--:|--:|
| Seeds 1 to 16, with the first fix alone | 1 | 30 s | 63 s |
| With all four | 0 | 19 s | 23 s |
| Fresh seeds 17 to 32, before | 6 | 67 s | 73 s |
| With all four | 0 | 21 s | 23 s |

In place of the fourth we tried to end a live block's urgency by the wall clock, which left one seed of 16 at 23 s.

**Cost.** After 10 ms a crowded node hands jobs to its workers again, which costs half as much again. That was not measured on real processes.

## It came back

After changes to the rate controller the test failed on seeds 8 and 16. On both, one node was silent for so long that it lost its links, and then needed 20 to 30 s for the rest of a block. There were four more causes.

5. Timeouts grew by twice the time starved, without a bound. These nodes are starved for 80 % of the time, so a request never timed out while anything else of its block arrived. The bound is now 3 s (R8).
6. The node took its own delays for wander, which makes trains longer. The wander of a starved node no longer rises (C8).
7. A stall of over 200 ms counted as a pause and excused no queue, although these nodes' turns take 330 ms. On seed 16 paths were cut to 4 Mbit/s. At a starved node it now counts as 200 ms (C2).
8. A train measured the node's cores. On seed 17, in a trial of the other three fixes, one cut the producer's uplink to 25 Mbit/s for the rest of the run. A starved node now sends one only below 87 Mbit/s (C6). A tester showed that with none at all, a producer that is often stalled took 1.9 s for a block after a dip.

| Simulated | Seeds | With a p99 over 22 s | Mean p99 | Worst p99 |
|---|--:|--:|--:|--:|
| Before | 1 to 40 | 4 | 18.2 s | 41 s |
| A trial of 5 alone, with a bound of 1 s | 1 to 30 | 1 | 15.8 s | 35 s |
| A trial of 6 alone | 1 to 30 | 0 | 16.7 s | 21 s |
| A trial of 7 alone | 1 to 30 | 3 | 18.2 s | 35 s |
| With all four | 1 to 40 | 0 | 16.3 s | 19 s |
| The same with a bound of 1.5 s | 1 to 40 | 0 | 14.6 s | 16 s |

The bound of 1.5 s does better here, but it fails `a_starved_node_leaves_a_parent_*`, in which a starved node must still wait after 3 s.
We also tried to start no job, not even on a worker, after 5 ms of a turn. That left 2 seeds of 30 over 22 s, one at 54 s.

The tests are `a_node_that_is_starved_most_of_the_time_*` in `crates/rhizome-multicast/src/transfer/tests.rs`, `a_long_stall_is_no_pause_*` in `crates/rhizome-congestion/src/stall.rs`,
and `the_delays_of_a_starved_host_*` and both of `a_starved_host_*` in `crates/rhizome-congestion/src/tests.rs`.

The cost is that a node which stays starved learns its uplink's rate only from blocks, and does not learn that its delays have begun to wander. None of this was measured on real processes.

## It came back again

With the tick and the new costs, all 16 seeds held at `efc5e6b6`. Some small fixes later, seed 9 has a p99 of 25.5 s. The others take 12 to 15 s, as before. It is the eighth cause again: the producer's cores let a train offer only 8 Mbit/s,
and that cut its uplink from 105 to 25 Mbit/s for the rest of the run. All nodes were late alike.

After later changes seed 9 takes 13.2 s, but by luck: one relay's limit still falls to 10 Mbit/s there, and the producer's to 39. So the test now also demands that no limit falls below a tenth
of the line.

A train that the cores had slowed to 60 Mbit/s counted as congested for a queue of 2 ms, or for 3 % of bad luck, and so cut the limit to what it had offered. Most such trains left before the node counted as starved.
Now a train that falls short of both its own rate and the known one moves no limit, unless under 65 % of it gets through. Excusing only its queue left four cuts on seed 1.
