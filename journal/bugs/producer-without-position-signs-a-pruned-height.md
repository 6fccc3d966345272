# A restarted producer signs heights that its neighbours have pruned, before its host gives the position

**Status:** fixed. **Found by:** a fault test whose random draws had shifted.

**How it showed.** Simulated, mix 91004713 of the fourth edition: a producer returned after 40 s, and signed three old turns 0.1 s before it was given the position. Three nodes had closed those heights, and never got the blocks. They were never confirmed.

**Cause.** Whether a height is left behind is counted in blocks up to the position, so a node that awaits it counts too few.

**Fix.** A producer whose host has yet to give the position again is not ready for a height that any neighbour is past.

**Test.** `an_honest_producer_is_not_refused_after_a_restart` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** A lying neighbour can delay such a producer until its host speaks, or for 30 s.
