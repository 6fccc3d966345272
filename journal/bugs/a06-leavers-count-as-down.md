# A6. Retired and future members count as failed witnesses

**Status:** fixed. **Found by:** outside review.

**How it showed.** Of seven validators two retired and two joined. When one of the seven in office failed, 201s stopped, and `status` said "ready and healthy".

**Cause.** Every public member was a witness, whatever its term.

**Fix.** A roster wishes only for the producers of the present term, and [an epoch](../epochs.md) follows that wish. `status` and the metrics name the absent witnesses.

**Test.** `only_the_producers_of_the_present_term_are_witnesses` in `crates/rhizome-lab/tests/control_plane/epochs.rs`.

**Cost.** A retired producer that goes on as a relay has no say. Each change of terms is a handover.
