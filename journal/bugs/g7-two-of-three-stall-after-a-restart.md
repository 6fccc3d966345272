# G7. Two of three stop if one of them restarts

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** With one of three nodes down, the producer restarted cleanly. For 70 s it signed nothing, and neither node was ready. Real processes.

**Cause.** It is deliberate. A node cannot tell that its disk is not an old one, and it may have confirmed a block with the absent witness alone.

**Fix.** None is possible if a producer is killed, while any two may confirm. Let A restart while C is down. In one history nothing has happened since A's disk was written. In another, A and C have confirmed a further block without B, and A's disk is a backup from before that.
A's disk and all that B can say are alike in both. So if A signs or says "ready" in the first, it signs against a confirmed block, or hides it, in the second. The only way out is to need all three for each 201, which spares nobody.
`rhizome config check` warns of a roster with fewer than four witnesses.

**Test.** `two_of_three_go_on_after_one_of_them_has_restarted` in `crates/rhizome-lab/tests/control_plane/epochs.rs` is expected to fail.

**Left to try (KD9).** A tester showed that the argument does not cover a restart of the witness that does not produce, while the sole producer runs on. That producer knows all that it has signed.

**Second reading** (model-labelled, by reading). The argument holds after a kill, but not after a clean stop, which is the case above. If the stop marks the disk with one partner, every start from that disk passes through the partner, which then knows a backup by its old claim. That needs a new record, and is untried.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure even after a kill, if the third witness went first. Once C is silent, A and B both record that only they may confirm, until all three have met again.
If A then restarts, B's record proves that nothing has been confirmed without B, so B's answer is enough. The argument above fails, since A and C can no longer confirm alone.
The cost is that A and C must wait for B, if B fails before C has rejoined. If A and C fail together, the stall stays. Untried, and it needs a model first.
