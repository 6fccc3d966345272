# K5. `lean` breaks when delays wander

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated, at 20 % loss: the median node received 1.6 to 1.9 times the block with 120 ms of jitter, and 1.51 with 80 ms. With 40 ms it was
1.30. `polite` broke too. Smaller breaks, of about 1.403, came in 14 of 789 draws. Those were not played again.

**Cause.** Jitter hid the queue by which an uplink finds its rate. Trains of padding passed at up to 2,400 Mbit/s on lines of 300. So the producer announced a pace
up to nine times too fast, its line dropped half of what it sent, and every generation seemed late. Also, routes add up least delays, so timeouts and the price of a repair left the jitter out.

**Fix.** A node measures how far the delays of its idle links wander: `crates/rhizome-congestion/src/wander.rs`. Up to a mean of 10 ms on a link the figure is zero, and nothing changes.
Beyond that, trains last 200 ms, blocks raise the uplink's rate only by small steps, and timeouts and prices allow for the wander.
Simulated with 120 ms of jitter, on seeds 1 to 17 and six fresh ones, the median node receives 1.28 to 1.31 times the block, the p99 is at most 1,061 ms, and `polite` holds.

Patience alone failed: with no timeouts and no top-ups at all, nodes still received 1.42. Longer trains alone gave 1.43.
Taking the wander from the baselines failed too, since those stand still while the first trains run.

**Test.** `wandering_delays_are_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`, and the tests in `crates/rhizome-congestion/src/wander.rs`.

**Cost.** On such networks a stalled parent is given up to 250 ms longer, a train takes 200 ms of the line, and a line that has become faster is found more slowly.
Half of a node's neighbours together can feign that. Jitter in one direction alone is not allowed for, because it looks like other traffic on the node's own line.

**Still open.** On real processes, where delays swing slowly, nodes received 1.48 times the blocks. Where that [begins under load](rising-delay-cuts-the-downlink.md) they received 1.8 times, as before the fix. That entry has the test.

`a_delay_that_rises_under_load_is_lean`, in `limits.rs` too, is expected to fail: the median node receives 1.42 times the blocks (simulated).
