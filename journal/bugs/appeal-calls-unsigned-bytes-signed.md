# A restarted producer says `unconfirmed` of bytes that it has not signed

**Status:** fixed. **Found by:** the audit's `hosted`, in [a second reading](../second-reading-0.5.md).

**How it showed.** A producer restarted, and had another producer's block at a height. With no quorum in reach it was put other bytes there. After 10 s it answered 503 `unconfirmed`, which says that the block is signed, saved and spreading.
It had signed nothing. `?confirm=false` waited as long, and got the same answer. Real processes, 22 times in one run.

**Cause.** Such a producer [asks the witnesses whether those bytes have won](wiped-producer-refuses-confirmed-bytes.md). `Node::appeal` passes the error of that wait on unchanged.

**Fix.** A wait that ends with no verdict is 503 `not_ready`, which claims nothing.

**Test.** `a_producer_that_restarts_without_a_quorum_*` in `crates/rhizome/tests/processes/starts.rs`.

**Cost.** None. The answer still takes 10 s, also with `?confirm=false`.
