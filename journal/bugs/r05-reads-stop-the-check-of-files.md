# R5 = D6. A client's reads stop the check of stored blocks, and the check takes over a minute

**Status:** fixed. **Found by:** a tester of the core, and a tester of the store.

**How it showed.** With a client that read four times a second, a damaged file was still not repaired after 75 s. Without one, the oldest of 128 took 65 s.

**Cause.** A block was checked only after 500 ms without any read.

**Fix.** The checks have a timer of their own, of 350 ms.

**Test.** `the_most_blocks_that_a_default_window_keeps_are_read_within_a_minute` in `crates/rhizome-node/src/runtime/checks.rs`, and `a_damaged_block_is_found_although_a_client_keeps_reading` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** A window of over 170 blocks takes longer than a minute to check. A damaged block that anyone asks for is repaired at once.
