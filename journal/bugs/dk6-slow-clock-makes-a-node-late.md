# DK6. A clock that is 4.5 s behind makes a node late on a fast chain

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With slots of 12 ms, that relay's p99 was 2.3 to 3.7 s, against 0.02 s with a right clock. The manual allows 5 s. No block was lost.

**Cause.** The clock widens the horizon by 5 s of heights, but blocks above the position have only 64 places. The others wait for the witnesses' word.

**Fix.** None was tried. Those heights could get places by bytes.

**Test.** The one in `crates/rhizome-lab/tests/control_plane/slow_clock.rs` is expected to fail.
