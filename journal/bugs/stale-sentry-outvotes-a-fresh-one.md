# A sentry that is out of touch hides a larger roster from its producer

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A hidden producer had missed the growth of the roster. One sentry knew of it, the other was cut off from the members, and the producer got a 201 from a minority. Real processes.

**Cause.** A hidden producer believed only what a member of every quorum of its pins said. A pin that is out of touch counted as saying that nothing had changed.

**Fix.** A pin's word of a change stands unless a quorum of pins that are in touch say otherwise. The first form ignored stale pins while any was in touch, and a tester got two 201s from that.

**Test.** `a_sentry_that_is_out_of_touch_does_not_outvote_*` and `sentries_that_are_out_of_touch_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** While one of two sentries is out of touch, the other can stop the producer's confirmations by a lie. It could already do so by silence.
