# A start takes 10 s if its questions are in step with bursts of loss

**Status:** fixed. **Found by:** a fault test whose random draws had shifted.

**How it showed.** Simulated, two nodes, 30 % loss in bursts of 20 ms: 18 and then 30 questions in a row went unanswered, and the first block was 3.8 s late.

**Cause.** Those bursts come every 66.7 ms, and the producer asked exactly every 200 ms.

**Fix.** After eight unanswered questions in a later round, the pauses vary between 100 and 200 ms. Polls and requests for receipts also repeat at a fixed pace. We have not seen them caught, and have not changed them.

**Test.** `a_far_node_with_one_sender_*` in `crates/rhizome-lab/tests/simulator/tails.rs`.

**Cost.** Up to a third more questions while a round stands still.
