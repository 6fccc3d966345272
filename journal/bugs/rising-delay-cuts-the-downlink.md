# A delay that rises under load is taken for a queue, and blocks take up to 22 s

**Status:** partly fixed. **Found by:** a tester of the promises, and traced by a tester of the fix of [K5](k05-wandering-delays-break-lean.md).

**How it showed.** On real processes, twelve nodes at 200 Mbit/s had bursts of loss, and then delays that swung by 120 ms. The slowest block took 22 s, and 6 and 15 s after K5's fix. Nodes received 1.8 times the blocks. A steady rise of 120 ms took 9 to 12 s, and 2 to 12 s after it. Every block came.

**Cause.** A link's idle delay is learnt only while the node is idle, and its least delay only after 5 to 10 s. So a rise during a block looks like a queue, at any load. A downlink's limit is then cut to what was offered, however little: once from 100 to 7 Mbit/s, on a sample of 3.
Uplinks follow their load down in the same way. After that the node is never idle, so it never learns the new delay. Only drops can undo a cut.

**Fix.** A sample that shows over 30 ms of delay and no drops, and does not fill its limit, cuts a line no lower than 200 Mbit/s, and a path no lower than 25. That is [N3](n03-tcp-flow-wears-the-rate-down.md)'s guard, without its need for idle time: `Limit::least_capacity`.

| The slowest block, in seconds | Before | After |
|---|---|---|
| Simulated, a steady rise of 120 ms, three seeds | 8.6, 2.3, 7.2 | 1.4, 1.7, 1.6 |
| Real processes, `wander` with `CONTROL=1` | 5.4 | 1.6 |
| Real processes, the swings of `weather` | 3.5 | 1.4 |

Those are single real runs on seven cores, which a second mesh shared: all the time before, and for one minute after. With the cores shared all the time, the first rule below gave 1.8 and 2.0 s. Five other rules lost in simulation:

- The same rule for any delay, however short, let a downlink of 40 Mbit/s drop 10.9 % in `a_node_that_was_away_for_less_than_the_window_misses_nothing`. A rise of 25 ms needs no rule: blocks took under 1 s.
- Taking only a light sample for unmeasured left 1.6 to 2.1 s, and nodes received 1.71 times the blocks, against 1.46.
- Letting only drops cut below 200 Mbit/s, at any load, was about as fast. But a full uplink then ignores its own queue, and one slow node broke `polite`.
- Letting only a growing queue cut was no faster, and broke `polite` on every seed when lines with deep queues fell to 100 Mbit/s.
- Learning the wander under load too took about 0.03 off the bytes. It was not tried under overload, where a node would take its own queues for wander.

**Test.** `a_delay_that_rises_under_load_stalls_no_block` and `delays_that_begin_to_wander_under_load_make_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs`, and
`a_long_delay_without_drops_does_not_cut_a_limit_to_a_load_that_leaves_it_unfilled` in `crates/rhizome-congestion/src/limit.rs`.

**Cost.** A slow line with a deep queue may be found only once it drops packets. With queues of 500 ms, on three simulated seeds: when all lines fell to 100 Mbit/s, the worst queue dropped 16 % where it had dropped 5, and the slowest block took 2.7 s where it had taken 2.1.
When one node's fell to 60, its slowest block took 2.1 s where it had taken 2.0. Of 60 fresh fault mixes of edition 3, 36 broke `polite` where 35 had, and the other promises broke as before.
Where two of twelve nodes have steady downlinks of 40 Mbit/s with queues of 250 ms, a tester's 24 simulated seeds had drops on 8 (was none), of up to 18.6 %. `polite` broke on 2 (was none), and the slowest block took 2.3 s (was 1.4). The rule stays, since the stalls were far longer.

**Still open.** Blocks take up to 1.7 s in simulation and 1.6 s on real processes, and nodes receive 1.5 and 1.7 times the blocks. Routes and timeouts go by the old least delays for up to 10 s, which is the likely cause.
On real processes a queue dropped 10.3 % once the delay had fallen again, which breaks `polite`. It had dropped 6.2 % before the fix.
`a_delay_that_rises_under_load_makes_no_block_late`, in `limits.rs` too, is expected to fail.
