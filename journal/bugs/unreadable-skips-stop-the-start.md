# An unreadable file `skips` stops the start

**Status:** fixed before its release. **Found by:** an audit of the promises.

**How it showed.** With a bad sector in `skips`, the node did not start until somebody removed the file. Release 0.4.0 started.

**Cause.** Release 0.4.0 deleted the file after one failed read. The cure for that made every failed read fatal.

**Fix.** A start reads the file up to three times, and then goes without it. That is safe, since the node then refuses more receipts and asks the witnesses for its proofs.
No later start may use the file's waivers after that. So the file's checksum has a salt, which is in the log and changes at such a start. The start also tries to remove the file, and needs only one of the two to succeed.

We did not move the skips themselves into the log. A sparse chain saves up to 68 kB of them every second, which would push clients' cursors out within half a minute.

**Test.** `an_unreadable_file_is_shown_and_not_used_and_stops_no_start` and `skips_that_a_start_could_not_read_never_count_again_and_later_ones_do` in `crates/rhizome-store/src/tests/file_errors.rs`. `no_error_makes_a_start_miss_a_file` shows that one failed read loses nothing.

**Cost.** Three failed reads in a row cost what damage does.
