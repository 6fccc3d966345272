# DK3. A block that is put again after a 507 loses its guard at a restart

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Height 11 got 507, and 13 was confirmed. The producer was cut off, 11 was put again and got 202, and the producer restarted. It later deleted the only copy, with no mark.

**Cause.** A start released every own block up to the mark in the file `confirmed`, as if heights were signed in rising order. The mark fell only at the next release, and is not synced.

**Fix.** The mark falls as soon as a block is saved below it. In case that write is lost, or 0.6.0 wrote the file, a start also leaves out each block whose signature follows a higher one in the log. That replaces the special case for a struck key.

**Test.** `a_block_that_is_signed_below_a_confirmed_one_is_guarded_after_a_restart` and `so_it_is_if_the_disk_has_lost_the_lower_mark` in `crates/rhizome-lab/tests/control_plane/guarding.rs`.

**Cost.** None. The mark is now written at most once in each upkeep, and not at each release.
