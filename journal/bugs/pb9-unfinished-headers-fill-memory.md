# PB9. Clients with no token take a node past 1 GiB with unfinished headers

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** 2,040 connections each sent 400 KB of headers, and the producer had 1,082 to 1,115 MiB.

**Cause.** The HTTP server's buffer was left at its default.

**Fix.** A connection buffers 32 KiB, and a longer head gets 431. The same case now ends at 101 MiB (real, one run).

**Test.** `a_request_whose_head_does_not_end_within_32_kib_is_refused` in `crates/rhizome/tests/processes/limits.rs`.

**Cost.** An upload is read in more and smaller parts.
