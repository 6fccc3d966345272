# With `api_token_file` or `api_open`, a judge has no seat of its own

**Status:** fixed. **Found by:** a tester of the fixes, before they were released.

**How it showed.** With 512 connections taken, a judge with the right token got `busy`, and its node took no block.

**Cause.** The cure of [RS2](rs2-read-without-a-token-takes-a-height.md) left those seats to favoured connections, and only the node's own token favours one.

**Fix.** The judge's stream is favoured for every caller that may answer it.

**Test.** `a_judge_has_a_seat_when_all_others_are_taken_and_the_api_is_open` in `crates/rhizome/tests/processes/strangers_reads.rs`.
