# TK5. A full API stops `rhizome publish`

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** With 512 streams open, `publish` without `--height` failed with `busy`. The command of 0.4.0 published.

**Cause.** It read the log as a stream, and the seats that are kept for reads take no streams.

**Fix.** It reads `GET /v1/published`, which ends.

**Test.** `streams_leave_room_for_a_publish_without_a_height` in `crates/rhizome/tests/processes/limits.rs`.

**Cost.** One more route.
