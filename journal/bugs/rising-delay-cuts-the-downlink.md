# A delay that rises under load is taken for a queue, and blocks take up to 22 s

**Status:** open. **Found by:** a tester of the promises, and traced by a tester of the fix of [K5](k05-wandering-delays-break-lean.md).

**How it showed.** On real processes, twelve nodes at 200 Mbit/s had bursts of loss, and then delays that swung by 120 ms. The slowest block took 22 s, and 6 and 15 s after K5's fix. Nodes received 1.8 times the blocks. A steady rise of 120 ms took 9 to 12 s, and 2 to 12 s after it. Every block came.

**Cause.** A link's idle delay is learnt only while the node is idle, so a rise during a block looks like a queue. A downlink's limit is then cut to what was offered, however little: once from 100 to 7 Mbit/s, on a sample of 3.
After that the node is never idle, so it never learns the new delay. Only drops can undo a cut.

**Fix.** K5's and [N3](n03-tcp-flow-wears-the-rate-down.md)'s guards need idle time, and do not cure it. Not tried: take a light sample with no drops for unmeasured, in `Limit::least_capacity`, even if it shows a queue.

**Test.** `delays_that_begin_to_wander_under_load_make_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. It is late on 2 seeds of 6, and only slightly. `audit/run.py weather` shows the long stalls.

**Cost.** None.

**Still open.** All of it.
