# N1 = K3 = P7. A node whose line is too slow delivers nothing while blocks come

**Status:** fixed. **Found by:** outside review.

**How it showed.** With 30 Mbit/s at the target load, at most two of 20 blocks arrived while they were published. The line could carry 14.

**Cause.** Senders serve live blocks first, and a live block never gave way at the receiver. So each had the line for 2 s, needed 3, and was then starved. After the first fix, deliveries came in bunches, up to 13 s apart: the blocks that did not wait were still pulled newest first, so one that lacked a single generation stood for 6 s behind whole ones.

**Fix.** While a downlink of under 100 Mbit/s is full and cannot bring the live blocks within 1.5 s, the block that lacks least goes first, and the node withdraws its requests for the others. Pulls go in that order too.

**Test.** `a_line_that_is_too_slow_for_all_blocks_still_delivers_some` and `a_slow_node_finishes_blocks_while_more_keep_coming` in `crates/rhizome-lab/tests/simulator/finishing.rs`.
Simulated, 11 of the 20 arrive in that time, on each of two seeds. On real processes (`slow` in `audit/run.py`, 20 Mbit/s, a block every 2 s), 12 arrived in 60 s where none had.
With the second fix, `a_line_that_is_too_slow_for_all_blocks_delivers_steadily` holds, on its four seeds and four fresh ones. In `slow` the longest wait between two deliveries fell from 15 to 7 s. That node's line still [drops too much](n08-policers-are-flooded.md), and some blocks come later than it would allow.

**Cost.** Such a node delivers out of order, and may leave a large block until smaller ones stop coming.
In one audit in which the machine was also short of CPU, only two blocks came in 54 s. That is left to [busy machines](late-on-busy-machines.md).

**Slower lines** were long used to under 80 %: with 0.6.0, on two of five simulated seeds at 12 Mbit/s. Since [old blocks wait only for a real shortage](../supply.md), none of 15 seeds at 12 Mbit/s is, and none of ten at 20.
We did not trace which of those rules cured it. `so_does_a_line_of_12_mbit`, in the same file, is now a plain test.
