# A producer lets a higher `PUT` overtake one that it has just refused

**Status:** open. **Found by:** [the last check of 0.6.0](../final-check-0.6.md).

**How it showed.** A client sent overlapping `PUT`s in order, and repeated each 503 after 50 ms. On `4050a0dd`, five heights of 253 in the voyage `hosted`, and 23 of 451 in `hurried-hosted`, got `busy` and then 410 `too_old`, at a producer that had not been struck.
The machine's load was about 300 and 450 on 32 cores, and calls took up to 7 s. In one case height 138 was refused at 59.33 s and repeated at 59.40, while that producer's next height had been sent at 59.25 and was signed.
It needs no starvation. In `hurried` with seed 13 on `01720cb6`, height 1166 got `busy` within 10 ms while two earlier calls awaited their 201s. 1167 was sent 30 ms later and signed, and the repeat of 1166 got 410. That happened twice in 2,574 heights.
An outside tester of 0.6.0 repeated it at every try, by pausing two witnesses of four until the first `busy`.
Each 410 was true, and no signed block was lost. The heights stayed empty.

**Cause.** Probably two, by reading `runtime/line.rs` of the transport. A refused call keeps its place only if calls have lately overlapped at the packet thread, and those that only await confirmation do not count.
And a place lasts 1.5 s from the refusal, of which a starved node can use up all before the client has the answer.

**Cure to try.** Count calls that await their 201 as overlapping, and time a place from the answer. Better is one rule: a height that this node could still sign keeps its place from the first byte of its request until 1.5 s after any answer that says "again". That should also cover [DP5](dp5-repeated-put-finds-no-room.md), [DP7](dp7-doomed-upload-holds-up-the-next-block.md), [RS5](rs5-signers-outage-leaves-heights-empty.md) and [RS6](rs6-cured-leap-lets-puts-overtake.md).

**Test.** `a_put_that_got_busy_while_others_awaited_their_201s_keeps_its_place` in `crates/rhizome/tests/processes/overlapping.rs`, an expected failure. A place is kept by the real clock, so the test has up to 20 rounds, of which one must show the bug. The judge `in_order` of `audit/voyage_check.py` shows it in some runs.

**Still open.** If no height may stay empty, wait for each block's 202 under `?confirm=false` before you send the next.
