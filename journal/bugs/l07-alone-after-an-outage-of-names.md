# L7. After an outage of names a node stays alone for minutes

**Status:** fixed. **Found by:** outside review.

**How it showed.** A name returned after 130 s, and the first link came 125 s later. Eight names whose servers hung held up all the others.

**Cause.** Retries doubled up to 300 s, and there were eight threads.

**Fix.** Retries double up to 8 s, also after an answer with no usable address. Each look-up has a thread, and stops counting against the eight after 200 ms. There are at most 256, and names that were slow the last time get half of them.

**Test.** `a_name_is_tried_every_few_seconds_however_long_it_has_failed`, `a_name_is_found_behind_many_that_hang` and `names_that_are_known_to_hang_leave_threads_for_the_others` in `crates/rhizome-net/src/resolver.rs`. Real processes: `audit/links.py dns`, 3 of 3, in 5.2 to 5.8 s.

**Cost.** One look-up every 8 s for each name that fails. On the first pass each hanging name still delays later ones by 25 ms, and by more if over 256 hang. Not measured.
