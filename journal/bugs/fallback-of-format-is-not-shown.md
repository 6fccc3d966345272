# `rhizome format` names a format that the producer does not write

**Status:** open. **Found by:** a tester of [UP5](up5-switch-of-format-ignores-who-must-read-it.md)'s fix, once, on real processes with the build of `scripts/next-release.sh`.

**How it shows.** A producer keeps to format 2, because its signer is of the older release. `rhizome format` says "writes format 3 from height 2", and `status` and the log say nothing. No block is lost or late. It takes a release with a newer format, which this one lacks.

**Cause.** Only the plan is reported, and the log has a line only when the format that is written changes.

**Fix.** None was tried. `GET /v1/format` should also give the format that is written, and why. A block's proof has its format meanwhile.

**Test.** `a_producer_names_the_format_that_it_writes` in `crates/rhizome-lab/tests/control_plane/formats.rs` is expected to fail.
