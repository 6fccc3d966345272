# SD5. A signed block whose file is lost excuses the confirmed block at its height

**Status:** fixed. **Found by:** the outside tester of disks, on real processes.

**How it showed.** A producer was killed between signing and delivering, and lost that file. Another producer's block was confirmed there. The first was ready with no block at that height.

**Cause.** At a start, a signed block counted as delivered.

**Fix.** It counts only once the log has its delivery.

**Test.** `a_signed_block_whose_file_is_lost_does_not_excuse_another_at_its_height` in `crates/rhizome-mesh/src/table/tests.rs`.

**Cost.** None.
