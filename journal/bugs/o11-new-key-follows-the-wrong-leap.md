# O11. After the cure of a wrong leap, the new key leaps too

**Status:** fixed. **Found by:** a tester of the operator's tools and the clients.

**How it showed.** A relay that held the leapt block became the producer. `rhizome publish FILE` signed the height after that block without `--leap`. Real processes, 3 runs of 3.

**Cause.** The guard against leaps measured from any listed block, even one that the roster disowns.

**Fix.** It measures from those that the roster owns. The command gets 422, and needs `--height` while the node holds that block.

**Test.** `a_new_key_does_not_follow_the_leap_that_it_is_to_cure` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** A new key on a chain above height 2^20 that has pruned nothing, and whose old key is deleted, needs `leap` once.
