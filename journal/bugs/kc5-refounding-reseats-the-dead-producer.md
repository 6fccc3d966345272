# KC5. A refounding seats the dead producer again, and its successor stalls

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The sole producer died at height 10. The roster ended its term at 100, and was refounded above that. The new epoch at once handed over to one with the dead producer, and block 101 got 503 for all of 50 s. Real processes.

**Cause.** Nodes took the chain to be at its newest block, which was in the old term.

**Fix.** The chain is at least at the refounding's `above`, both for the choice of witnesses and for which terms are near.

**Test.** `a_refounding_above_a_dead_producers_term_puts_its_successor_in_office` in `crates/rhizome-lab/tests/control_plane/far_terms.rs`.

**Cost.** None.
