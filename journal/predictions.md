# Predicting from the rules

**[The rules](../docs/rules.md) alone predicted 6 of 10 situations in every detail.** In three of the four misses the page had left something out, and
it now says it. In the fourth the reader took a timeout for a move. No miss showed a fault in the node.

A reader who had seen only the rules and the glossary wrote down ten predictions, and then played them. One wrong clause makes a miss.
All figures are **simulated**, from one run each with seed 1. Unless a row says otherwise, blocks are 8 MiB every 2 s, at 300 Mbit/s and 30 % loss.

| | Situation | Prediction | What happened | Verdict |
|--:|---|---|---|---|
| 1 | One of 30 relays crashes. | Its links end after 1.4 to 1.9 s. A node with 11 links dials nobody urgently. All have 10 links or more after 3 s. No block misses its deadline. | They ended after 1.46 to 1.58 s. No dial was urgent. Nobody fell below 10. The slowest delivery took 718 ms. | agrees |
| 2 | A polluter among 20, with real payloads. | Each victim cuts it off within 100 ms, once and for good. Nobody passes a bad piece on, or cuts off an honest node. | All 18 victims cut it off within 9 ms of its first piece. None linked with it again. `clean` and `fair` held. | agrees |
| 3 | A withholder among 30. | Requests move 60 to 180 ms after they are due. The penalty rises at 1.25 s, by at most 250. Nobody shuns it before the third block. | Each child first moved a request after 62 to 158 ms. But 22 of the first block's 50 moves came after 180 ms, the last at 242. The rest was right: the producer shunned it at the third block. | disagrees |
| 4 | One of 20 is down for 30 blocks of 1 MiB. | It dials only old neighbours for 200 ms, and has 4 links in 1 s. It fetches at most 12 blocks at once, newest first. It is ready only with all of them. | It had 4 old neighbours after 96 ms, and was ready with all blocks after 2.1 s. But it fetched 15 at once, since 3 were still live. It began block 14 before block 29. | disagrees |
| 5 | A request by hash for a block that nobody has whole, among 40. | Neighbours first, a flood from 200 ms, and "not found" at 5.0 s. Nothing is pulled for it. | The flood began at 244 ms. The 404 came at 5.05 s. Nobody pulled for the search. | agrees |
| 6 | The same, but one node that is no neighbour has it. | No piece for 200 ms. It comes in 0.4 to 2.8 s. Only relays on the path pull it, and they do not deliver it. | The first pull was at 303 ms. It came in 1.25 s, through one relay, which did not deliver it. | agrees |
| 7 | A producer at 100 Mbit/s has a block every 200 ms, among 16. | Over 60 % of calls are refused, the first within 1.5 s. No block waits over 1.3 s. They are signed 0.7 to 1.1 s apart, and all arrive. | One call in 26 was refused, at 1.19 s. One block waited 1.39 s. They were signed 1.10 to 1.39 s apart. All arrived. | disagrees |
| 8 | 30 nodes are split in half for 15 s. | Those that lost most neighbours have new links within 1.5 s. The producer goes on. After the heal a link crosses within 1 s, and all catch up within 10 s. | They had new links within 0.86 s. Every block was accepted. A link crossed after 77 ms. Catch-up took 6.1 s. | agrees |
| 9 | One downlink in 20 falls to 20 Mbit/s for 15 s, with 1 MiB a second. | Its limit is 14 to 22 within two blocks. Nobody is shunned. The limit is back at 200 within 4 s of the end. | It was 19.3 within one block. Nobody was shunned. It was 200 after 2.7 s. | agrees |
| 10 | One of 14 is down for 200 blocks of 100 kB. | It fetches 128 and reports a gap for the rest. It takes the newest 64 downwards, and then the rest upwards. It is ready between the two. | The 128 and the gap were right, and it was ready with 80. But 9 of its first 28 fetches were not among the newest 64. The order held after a second. | disagrees |

## The misses

- **3.** R5 says when a request times out. It moves only once a source should be quicker (R10), and measured delays come on top (R7). The page says both. We did not measure which mattered more.
- **4 and 10.** Headers are asked for at random, and catch-up begins with those that have come. Live blocks do not count towards its 12. K1 and K5 now say so.
- **7.** The uplink counts as busy for the block's pace, which allows for loss. The block that is being sent counts towards the 1.2 s. Those are a test on entry, and no bound on the wait.
  P2 and P3 now say so. Refusals were rare because the lab's client makes its next call only once the last block is signed.

## What the log does not show

Situations 1, 3, 4, 5, 6 and 10 needed temporary log lines: for dials, queries, pulls by hash, readiness, and how overdue a moved request was.
With only today's log, 1, 5 and 6 could not be observed in full, and the score would be 3 of 10.

Situation 9 broke `polite`: the narrow downlink dropped 11.5 %, against a limit of 10 %. No prediction spoke of that.
