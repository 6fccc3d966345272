# U5. A judging client that was away for some minutes gets next to no blocks

**Status:** fixed. **Found by:** outside review.

**How it showed.** With `client_judges`, a client that was away for 400 blocks and then said yes to each header in 20 ms had 5 blocks after 100 s, for 4,665
questions.

**Cause.** The docket held 224 questions and verdicts for a producer, and a new question pushed out the oldest. More headers than that can wait, and each answer
has all of them judged again. So every pass pushed out every question, and the verdict that had caused the pass.

**Fix.** A question that finds no room is not put to the client until a verdict has made some. Only one that the mesh has not repeated for 30 s can be pushed
out. Verdicts have room of their own, and the mesh reads each in the step that records it. A producer still has at most 224 questions, and as many verdicts.

**Test.** `a_client_that_judges_and_was_away_for_400_blocks_gets_the_newest` in `crates/rhizome/tests/processes/consensus.rs`, 3 runs of 3, and two tests in
`crates/rhizome-node/src/docket.rs`. On real processes, one run each: after 400 blocks the newest 64 came in 5.9 s at 5 ms a verdict and in 9.2 s at 20 ms, and
after 1,000 in 15.7 s, for 400, 376 and 596 questions.

**Cost.** A client that leaves 224 of one producer's waiting headers unanswered is asked about no more of that producer's until it answers one. Speed was not
measured otherwise.
