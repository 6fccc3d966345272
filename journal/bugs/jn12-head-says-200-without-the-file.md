# JN12. A `HEAD` says 200 for a block whose file is gone

**Status:** fixed. **Found by:** [an outside check](../outside-check-of-the-cures.md), and an outside tester of 0.6.0 showed it.

**How it showed.** A block's file was deleted or cut. A `HEAD` said 200, and the `GET` right after it 503. In 0.5.0 both said 503.

**Cause.** Since [the scrubbing was made cheap](../scrubbing.md), a `HEAD` answered from the log alone.

**Fix.** A `HEAD` of a block that is not in memory reads and checks the trailer at the file's end. A first fix read only the trailer's first byte, and a second tester cut the file behind that. If that fails, it takes the path of a `GET`, which gives the same error and starts the repair. Bytes that have gone bad in place are still found only by a `GET` or by the scrubbing, since a `HEAD` hashes nothing.

**Test.** `a_head_gets_the_answer_of_a_get_if_the_file_is_gone_or_cut` in `crates/rhizome/tests/processes/plain_answers.rs`.

**Cost.** A read of the trailer, about 3 % of the block, for each `HEAD`, in the queue of that client's reads. It was not timed.
