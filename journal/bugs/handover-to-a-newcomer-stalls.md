# A handover to a newcomer stops a healthy network

**Status:** fixed before any release had it. **Found by:** `a_producer_hands_over_at_a_height_*`, when epochs came.

**How it showed.** Two witnesses handed over to three: one of them, a new producer with an empty disk, and a member that was announced and not running. The new producer never became ready. Real processes.

**Cause.** The old witnesses left office once a quorum of the new set wished for it. But among three, a witness with an empty disk needs both others to take office, and a producer needs both to say what it has signed.
With only the first mended, the handover still came before those answers in 5 runs of 8.

**Fix.** The quorum of the new set counts no member whose disk is still empty. A newcomer first catches up while the old witnesses serve, and a producer also hears them out.

**Test.** That test, in `crates/rhizome/tests/processes/membership.rs`, and `a_newcomer_among_three_takes_office_and_signs_although_the_third_has_never_run` in `crates/rhizome-lab/tests/control_plane/epochs.rs`.

**Cost.** A handover that needs a newcomer begins only once that has caught up.
