# T10. One member's false watermark ends all 404s below it

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** Of three members, one said that it had pruned up to 10^9. The others gave 503 for absent heights, even after it was wiped. The fix of [T5](t05-pruned-or-damaged-block-is-denied.md) caused it. Real processes, 3 runs of 3.

**Cause.** Where one vote was enough, the highest watermark counted, and nodes passed it on as their own.

**Fix.** A watermark spoils only its sender's vote.

**Test.** `one_members_false_floor_stops_no_denial` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** None.
