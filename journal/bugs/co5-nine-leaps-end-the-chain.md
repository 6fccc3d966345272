# CO5. After nine wrong leaps, a new key is no cure

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** The producer signed nine far heights. After `--disown`, the new key got 409 at the next height.

**Cause.** A history has room for eight runs, and the nearest two were joined: the true chain and the first leap.

**Fix.** `spans::cover_around` keeps the hole at the next height open.

**Test.** `a_new_key_goes_on_below_any_number_of_disowned_leaps` in `crates/rhizome-lab/tests/control_plane/worst_cases/coming_heights.rs`.

**Cost.** None.
