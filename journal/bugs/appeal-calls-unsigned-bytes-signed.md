# A restarted producer says `unconfirmed` of bytes that it has not signed

**Status:** open. **Found by:** the audit's `hosted`, in [a second reading](../second-reading-0.5.md).

**How it showed.** A producer restarted, and had another producer's block at a height. With no quorum in reach it was put other bytes there. After 10 s it answered 503 `unconfirmed`, which says that the block is signed, saved and spreading.
It had signed nothing. `?confirm=false` waited as long, and got the same answer. Real processes, 22 times in one run.

**Cause.** Such a producer [asks the witnesses whether those bytes have won](wiped-producer-refuses-confirmed-bytes.md). `Node::appeal` passes the error of that wait on unchanged.

**Fix.** None was tried. A client that puts the bytes again, as it is told to, gets the right answer once a quorum is back.

**Test.** `a_producer_that_restarts_without_a_quorum_*` in `crates/rhizome/tests/processes/starts.rs` is expected to fail.

**Cost.** None.
