# X10. A third of the producers erase relays if the others have a `last_height`

**Status:** fixed. **Found by:** a tester of the fix of [X1](x01-changing-producers-stops-the-chain.md).

**How it showed.** Of 192 producers, 64 hostile ones had no `last_height`. They named a far height, and plain relays pruned confirmed blocks. Real processes, 2 runs of 2.

**Cause.** The lot seated those without a last height first, so all 64 sat, and 64 are enough.

**Fix.** A committee takes the producers in office in the order of the lot, whichever kind they are.

**Test.** `a_third_of_the_producers_gain_no_majority_of_the_seats_*` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** None.
