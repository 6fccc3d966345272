# I6. A comment in the roster file discards the roster that was put

**Status:** fixed. **Found by:** the outside tester of the clients and connectors.

**How it showed.** The file had `last_height = 18446744073709551615`. After a `PUT /v1/roster`, a new comment and a restart, the node was back on the file's roster, and had deleted the other. Real processes.

**Cause.** `Edition::of` parsed into a `toml::Table`, which holds no number over 2^63 - 1, and fell back to a hash of the bytes.

**Fix.** It parses into a JSON value, which holds every `u64`. Other files keep their editions, and a saved hash of the bytes still matches.

**Test.** `a_comment_makes_no_other_edition_*` and `the_editions_that_the_last_release_saved_*` in `crates/rhizome-store/src/tests/given_roster.rs`.

**Cost.** A roster that 0.4.0 saved beside such a file is still tied to its bytes, until the next `PUT`.
