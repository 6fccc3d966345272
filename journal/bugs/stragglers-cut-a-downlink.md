# A delay that begins to wander cuts an idle downlink to a tenth

**Status:** fixed. **Found by:** CI, once other changes had reshuffled the simulator's seeds.

**How it showed.** Simulated, on seed 14 of `delays-rise.toml`. One node's downlink was cut from 300 to 25 Mbit/s, and its next block took 3.0 s.

**Cause.** The last pieces of a block came at 7 Mbit/s, and 25 ms later than usual. That counted as a queue. Only a delay of over 30 ms was suspected of having risen by itself.

**Fix.** A sample that drops nothing cuts no downlink if it offers under a twentieth of the rate, and under 10 Mbit/s.

**Test.** `delays_that_begin_to_wander_under_load_make_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None was measured. A line under 10 Mbit/s with a shallow queue is cut only once it drops.
