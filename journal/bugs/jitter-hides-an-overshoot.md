# Under jitter and bursts, an uplink stays a fifth above its line

**Status:** fixed. **Found by:** a developer, when `scenarios/bursty-loss.toml` came to break `polite` on its own seed.

**How it showed.** Simulated, the producer's uplink dropped 12 % on 2 seeds of 22. One seed of the regression suite had broken `polite` in that scenario before.

**Cause.** A step from 293 to 366 Mbit/s, on a line of 300, met a queue of 9 ms. With jitter that queue did not seem to grow, so nearly the whole step was kept. Then the queue was full, and bursts of loss hid its drops.

**Fix.** Where the links have over 2 ms of jitter, the whole queue counts against a step of a fast uplink.

**Test.** `a_step_whose_queue_jitter_hides_*` in `crates/rhizome-congestion/src/limit.rs`, and `no_scenario_file_breaks_a_promise`, unchanged. Simulated, none of 44 seeds broke, and the worst drop was 8 %.

**Cost.** On such links blocks raise a rate by less at each step. The p99 of those seeds did not move.
