# NA1. A producer that restarts just after its word is outdated again

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A producer with an empty disk got `PUT /v1/highest-signed` while it was cut off, and was then restarted. It answered `outdated` until it got the word again. No wrong answer followed.

**Cause.** The disk has the word's height at once. But the word ends `outdated` on disk only with the next [claim](../numbered-starts.md), which takes a quorum's answer.

**Fix.** The log says which claim the word covers, from format 11 on. A start that finds such a record goes on taking over.
Clearing the mark alone would not help, since the next start hears the old disk's claim again. Saving that claim as this disk's would break the rule that only another process can make a proof.

**Test.** `a_word_that_no_quorum_has_heard_of_outlasts_a_restart` in `crates/rhizome-lab/tests/control_plane/starts.rs`. The test after it shows that a copy of that disk is still found out.

**Cost.** None.
