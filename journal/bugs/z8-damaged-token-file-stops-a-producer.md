# Z8. A damaged inode of `api-token` stops a producer until `fsck`

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** The node said that it was healthy, and every `PUT` got 401.

**Cause.** The new token was renamed onto the damaged name, which fails each time.

**Fix.** The node takes the first usable name of `api-token`, `api-token.spare1` and so on, and names that file to clients. A token that cannot be saved at all, as on a full disk, still shows only in the log.

**Test.** `a_token_whose_name_is_damaged_goes_on_under_a_spare_one` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** A client that reads the file itself must take its name from the 401.
