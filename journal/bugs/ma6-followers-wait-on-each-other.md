# MA6. Followers that were down together never settle their absence

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A follower and the three that it serves were away for over a window. They then pruned nothing and reported no gap.

**Cause.** A doubted leap is dismissed by a third of the pins, and three of four shared the doubt.

**Fix.** In a sole producer's term, one other pin will do that has pruned the heights.

**Test.** `nor_is_that_of_a_follower_together_*` in `crates/rhizome-lab/tests/control_plane/leaps.rs`.

**Cost.** If a producer leaps by mistake while a follower is away, one lying pin can end that follower's probation.
