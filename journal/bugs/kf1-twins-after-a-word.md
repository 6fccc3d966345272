# KF1. Twins both get a 201 after a word during a partition

**Status:** fixed. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** Among three equals, each twin reached one other member, and a copy of the current disk got the word. Both got 201 at one height.

**Cause.** From reading: `look_for_twin` accepts the saved number, although no round was won.

**Fix.** Only a process that has won its rounds takes a receipt with its own number as proof that it has no twin. Any other needs both other members of three.

**Test.** `of_three_equals_a_copy_that_gets_the_word_*` in `crates/rhizome-lab/tests/control_plane/starts.rs`.

**Cost.** Among three equals with one down, the word lets a restarted producer sign, but its blocks get no 201 until the third is back. That is [G7](g7-two-of-three-stall-after-a-restart.md).
