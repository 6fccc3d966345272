# NA1. A producer that restarts just after its word is outdated again

**Status:** open. **Found by:** a tester of the core, on real processes.

**How it showed.** A producer with an empty disk got `PUT /v1/highest-signed` while it was cut off, and was then restarted. It answered `outdated` until it got the word again. No wrong answer followed.

**Cause.** The disk has the word's height at once. But the word ends `outdated` on disk only with the next [claim](../numbered-starts.md), which takes a quorum's answer.

**Fix.** None was built. Clearing the mark at once does not help, since the next start hears the old disk's claim again. Saving that claim as this disk's breaks the rule that only another process can make a proof.
A cure needs the log to say which claim the word has covered, which is a new format.

**Test.** `a_word_that_no_quorum_has_heard_of_outlasts_a_restart` in `crates/rhizome-lab/tests/control_plane/starts.rs` is expected to fail.
