# X9. One producer of four erases blocks with its old key and its new one

**Status:** open. **Found by:** a tester of the watermark.

**How it showed.** After a producer's change of key the hosts leapt, and each key signed 100 skipped heights of its own term. Nodes lost 56 of 120 confirmed blocks, in 3 of 3 runs on real processes. `767bc62` lost all 120.

**Cause.** Unnamed blocks count towards the window but for those of a third of the roster's producers. Here the attacker is one of four at every height, but two of five entries.

**Fix.** None yet.

**Test.** `one_producer_of_four_erases_nothing_with_its_old_key_and_its_new_one` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None.

**Still open.** Hostile producers must be at most a third of the roster's producing entries, with retired keys counted. Take an old key out once its blocks have left the window. Not tried: take the third for each run of heights with the same producers. The test is expected to fail.
