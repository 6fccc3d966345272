# KA5. An emptied producer refuses confirmed bytes before it has their header

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** With a window of 600, block 101 got 409 `too_old`, and 200 a few seconds later.

**Cause.** A height with no header counted as used up. Older headers come after the node has synced.

**Fix.** While a third of its neighbours list a block there, or have yet to say, the answer is 503. The polls' answers would not do, since they leave out the older runs of a sparse chain (KD7).

**Test.** `they_get_no_409_while_an_emptied_producer_has_yet_to_hear_their_header` in `crates/rhizome-lab/tests/control_plane/repeated_puts.rs`.

**Cost.** None.
