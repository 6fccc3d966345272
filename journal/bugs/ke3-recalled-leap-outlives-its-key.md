# KE3. A producer that has restarted since a leap refuses the new signer's blocks

**Status:** fixed. **Found by:** a tester of [the probation](../leaps.md), on real processes.

**How it showed.** The producer restarted after a wrong leap, and a reload then replaced its signer. The true heights got 409 `too_old` until a second restart.

**Cause.** The height that the witnesses had shown at the start stayed in force after its signer was struck out.

**Fix.** The producer keeps the highest header of each signer, and a reload drops those that the roster no longer has.

**Test.** `so_it_does_if_the_producer_has_restarted_since_the_leap` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** None.
