# L10. After a day on a narrow path a link can neither widen nor move

**Status:** fixed. **Found by:** outside review.

**How it showed.** After 15 hours of traffic on a path of 1,280 bytes, the peer counted every path packet as forged.

**Cause.** All path packets were lost there, and their keys stepped on further than the peer can follow.

**Fix.** A small filler follows every 1,024 path packets.

**Test.** `a_path_that_was_narrow_for_a_day_is_found_wide_again` in `crates/rhizome-link/tests/link/paths.rs`, in virtual time.

**Cost.** Wire: one more type of path packet, of 25 bytes.
