# RF4. A node that gets a new disk while a release is on trial cannot go back

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes, with the build of `scripts/next-release.sh`.

**How it showed.** The earlier release refused the directory, although nobody had run `rhizome migrate --commit`.

**Cause.** A new directory took the newest format at once.

**Fix.** It takes the format that the release before can use, like any other until the commit.

**Test.** `so_it_can_a_directory_that_the_next_release_has_created` in `crates/rhizome-store/src/tests/migration.rs`.

**Cost.** None. This release has only one format.
