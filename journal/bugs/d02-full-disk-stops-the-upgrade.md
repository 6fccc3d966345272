# D2. A node whose disk is full cannot start after the upgrade

**Status:** fixed. **Found by:** a tester of the store.

**How it showed.** It ended with "No space left on device". This came with format 6, and was never released.

**Cause.** The migration rewrote the log, and any error in that was fatal.

**Fix.** From format 5 only the label changes, so the rewrite may wait until the first record.

**Test.** `a_directory_of_format_5_on_a_full_disk_opens_and_is_migrated_before_its_first_record` in `crates/rhizome-store/src/tests/migration.rs`.

**Cost.** Such a node serves and relays, but stores and prunes nothing until some space is freed, since 0.2.0 reserved none.
