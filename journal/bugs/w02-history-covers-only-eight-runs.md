# W2. A new key signs the old one's heights if those are sparse

**Status:** fixed. **Found by:** a tester of the witnesses.

**How it showed.** The old key had used 2, 4 and so on to 20. The new one signed 2 and served it, though it answered 409.

**Cause.** A witness reported only its newest eight runs of heights.

**Fix.** It reports the blocks that the roster disowns, and closes the narrowest gaps until eight runs cover them all.

**Test.** `a_new_key_signs_none_of_the_old_ones_heights_however_sparse` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** A new key may be refused unused heights between the old one's.
