# P13. One of several producers still signs after it has been cut off for 5 s

**Status:** fixed. **Found by:** outside review.

**How it showed.** A `PUT` after 5.5 s was signed.

**Cause.** The 5 s counted from when the last link was dropped, 1.5 s after it fell silent.

**Fix.** They count from the last packet heard.

**Test.** `one_of_several_producers_signs_nothing_once_it_has_been_cut_off_for_5_s` in `crates/rhizome-lab/tests/control_plane/signing.rs`, and the audit's `zeroes`.

**Cost.** None.
