# A mesh that is short of cores does not tell its publisher to wait

**Status:** fixed. **Found by:** a developer, once [the checker](k13-checker-passes-breaches.md) judged `stable` for cores.

**How it showed.** Simulated, twelve nodes on 0.4 cores in all need 5.5 s for a block, and are offered one every 0.75 s. On seeds 1 and 2 blocks waited for over 6 s, and no call was refused. The mesh did deliver its 80 %.

**Cause.** The producer refuses a call only as it comes (P3), and the publisher makes one call at a time. Traced on seed 1 of the test's six nodes: each call comes 0.2 s after the last block has set out.
No block is waiting then, and the uplink has not been idle for 1.2 s, so the block is accepted. The window (P2) then holds it for 3.5 to 4.5 s. A call in that time would be refused, but the publisher is still waiting for its answer.

**Fix.** The producer remembers whether the last block waited for over 1.2 s. If so, it refuses a call while the window will stay shut for as long again, as it did after a long idle time: `produce/queue.rs`.

**Test.** `a_mesh_that_is_short_of_cores_tells_its_publisher_to_wait` in `crates/rhizome-lab/tests/simulator/congestion.rs`, on 17 seeds, and
`the_call_after_a_block_that_was_held_for_long_is_refused_while_the_window_is_shut` in `produce/queue.rs`. It was not run on real processes.

**Cost.** If the mesh recovers just then, one call may be refused that need not have been, and its client waits for a second.
