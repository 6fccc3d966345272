# Jitter hides the fastest train's queue, and a block then overflows the uplink

**Status:** fixed. **Found by:** a test, once the draws had shifted.

**How it showed.** Simulated, in mix 50 of the second edition, a restarted producer's uplink dropped 12.8 %, which broke `polite`.

**Cause.** A train at 2,400 Mbit/s lasts under 4 ms, and makes 5 ms of queue at a line of 1,000. Jitter and reordering hid that, so the train "got through", as it did at 5 of the 14 nodes.
The producer remembered the rate. Three waiting blocks then left in one burst, which filled the queue of 25 ms before any feedback could cut the rate.
0.5.0 finds the same wrong rate on that seed. It passes because its slower burst makes only 7 ms of queue.

**Fix.** [Trains outlast the jitter](../filters-reordering-and-full-uplinks.md#trains-under-jitter), and find the true rate.

**The first fix** was a brake, which that replaced. While jitter could hide more queue than such a train lasts, a rate of 1,200 to 2,400 Mbit/s is in doubt. A burst uses it until the slowest line that could have passed the train would have a queue of 20 ms, and goes on at that line's rate.
Blocks that meet no congestion raise that rate.

**Test.** `the_first_wide_mixes_and_those_that_once_failed_break_no_promise`, unchanged. Simulated with the brake, on that seed the uplink drops 0 bytes in place of 1.35 MB, its longest queue is 19 ms, and it is sent 8.7 MB in place of 10.6.

**Cost.** See that entry.
