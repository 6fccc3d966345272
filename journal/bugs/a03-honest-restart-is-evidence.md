# A3. An honest restart is reported as an equivocation

**Status:** fixed. **Found by:** outside review.

**How it showed.** A proposer restarted its `Transport` and published the same bytes, as the documents advise. Its peers emitted `Event::Evidence`, so a chain would have slashed it.

**Cause.** Any second header counted. The new one differed in its pace. Two manifests counted too, though nobody can check those without the header and the generation, which the event lacked.

**Fix.** Evidence is two headers of one producer and height with different hashes. `Equivocation::verify` checks a pair against a roster, by the same rule. A second manifest counts in `rhizome_producer_faults_total`.

**Test.** `the_first_evidence_against_a_producer_is_for_two_blocks_and_not_for_its_restart` in `crates/rhizome-transport/tests/events.rs`, and the one in `crates/rhizome-multicast/src/evidence.rs`.

**Cost.** Nothing is kept against a producer that signs two manifests for one block.
