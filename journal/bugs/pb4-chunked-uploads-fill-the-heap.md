# PB4. Uploads without a length grow a fast producer past 1 GiB

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** At 30 blocks a second, most of them small, the producer passed 1 GiB in 55 s.

**Cause.** Each such upload had a buffer for the largest block, and kept it while the block was live.

**Fix.** A body that fills under half of its buffer is copied out. The same case now stays at 338 MiB (real, one run).

**Test.** `a_short_body_without_a_length_does_not_keep_the_buffer_of_the_largest` in `crates/rhizome-node/src/api/upload.rs`.

**Cost.** One copy of such a body, after its last byte.
