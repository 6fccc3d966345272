# SD8. A producer that cannot read `segments` at a start signs against its beginning

**Status:** fixed. **Found by:** the outside tester of disks.

**How it showed.** A relay had shown 1.3 MB of a stream when its producer was killed. Reads of the intact file failed during the next start. Other bytes then got 201, and the relay's reader got `withdrawn`.

**Cause.** The start treated `segments` as a file that a node can do without.

**Fix.** The start fails if a slot is sound in no copy that it could read, and a read has failed. If both copies can be read and a slot is wrong in both, the node still starts and reports it, since a power loss can do that to a segment that never left.

**Test.** `a_start_fails_for_as_long_as_a_failed_read_may_hide_a_segment` in `crates/rhizome-store/src/tests/segments.rs`.

**Cost.** With bad sectors in both copies, the operator must remove the file and skip the heights of unfinished streams.
