# C9. Hostile producers and one hostile neighbour starve catch-up

**Status:** fixed. **Found by:** outside review.

**How it showed.** A wiped node needed 90 s for 43 honest blocks of 1 kB, which six neighbours held.

**Cause.** Four hostile blocks of 16 MiB filled the 64 MiB of catch-up for 18 s each. Failures are counted by producer, and each had a fresh key.

**Fix.** Blocks that most neighbours offer have 64 MiB of their own, which a few liars cannot fill.

**Test.** `hostile_producers_blocks_do_not_starve_catch_up` in `crates/rhizome-lab/tests/control_plane/returning.rs`.

**Cost.** Under such an attack, catch-up may have 128 MiB open, within the same bound on memory.
