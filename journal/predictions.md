# Predicting from the rules

**[The rules](rules.md) alone predicted 6 of 10 situations in every detail for one reader, and 5 of 10 for [a second](#a-second-reader).** In seven of the nine misses
the page was wrong or had left something out, and it is now mended. The other two were misreadings. No miss showed a fault in the node.
But one of the second reader's runs [broke `stable` and `arrives`](#a-slow-node-finishes-nothing-for-half-a-minute) at a slow node.

The first reader, who had seen only the rules and the glossary, wrote down ten predictions, and then played them. One wrong clause makes a miss.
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

## A second reader

Another reader did the same with the mended page, and had not seen the table above. **5 of 10 agreed.** All figures are **simulated**, with seed 1 and the same defaults.

| | Situation | Prediction | What happened | Verdict |
|--:|---|---|---|---|
| 1 | One of 40 relays crashes, 100 ms before a block. | Its links end after 1.4 to 1.9 s, and no others do. Nobody with 11 links dials urgently. No block misses its deadline. | They ended after 1.29 to 1.47 s. Nobody dialled. The slowest delivery took 656 ms. | disagrees |
| 2 | One of 30 is alone for 8 s. | It counts its neighbours as gone within 600 ms. They end their links at 1.5 s. It shuns nobody. It has an old neighbour within 1.5 s of the heal, and catches up. | They counted as gone by 357 ms, but ended their links after 1.18 to 1.51 s. It shunned nobody. An old neighbour was back in 112 ms. Catch-up took 1.8 s. | disagrees |
| 3 | Three polluters among 30, with real payloads and blocks of 2 MB. | Each victim cuts its polluter off for good. Cut-offs do not spread. No honest node is cut off. | There were 76 cut-offs among 81 pairs. Each was for a piece that the node got itself. `cut-off` and `fair` held. | agrees |
| 4 | Three withholders among 30, with 4 MB a second for 20 s. | They are never cut off. Withholding adds at most 250, once in 1.4 s. Nobody shuns them within 4.05 s, or shuns an honest node. | It added at most 233, and only once for any pair. No penalty for it passed 247. Nobody was shunned or cut off. | agrees |
| 5 | A producer at 100 Mbit/s has 40 blocks in 10 s, among 16. | A block takes 0.8 to 1.0 s. It accepts 10 to 16, and refuses the rest. All that it accepts arrive. | A block took about 1.1 s. It accepted 10 in those 10 s, and the rest later. Only 2 calls were refused. All arrived. | disagrees |
| 6 | One of 16 joins after 200 blocks of 100 kB. | It gets the newest 128, at most 12 at once, and the first dozen out of order. On the whole the newest 64 come first, and then the rest upwards. It is ready before it has all. | It got 73 to 200, at most 12 at once. Ten older blocks were among its first 17 fetches. The other 54 came last, upwards. It was ready with 90. | agrees |
| 7 | A request for a hash that nobody has, among 30 idle nodes. | Queries go every 100 ms, flooded from 200 ms. It gives up at 5.0 s. Nothing is pulled, and nobody is penalised. | There were 50 queries, 100 ms apart. The third was flooded. It gave up at 5.01 s. There was no pull and no penalty. | agrees |
| 8 | The only producer of 20 is alone for 10 s, with 1 MB a second. | It signs for at least 5 s, and stops within 5 s of its last link. After the heal it sends those blocks live again, and all get them. | It never stopped signing. It sent all ten again within 1.5 s of the heal, and all had them in 1.9 s. | disagrees |
| 9 | One of two producers signs two blocks of 1.4 MB a height, among 30. | Each node delivers at most one, and nodes may differ. Nobody is cut off or shunned. | Nodes differed in their first. Then each delivered the other too, as the lab's clients asked for it by hash. Nobody was cut off or shunned. | disagrees |
| 10 | One downlink in 30 has 20 Mbit/s, with 12 blocks a second apart. | Its limit is 12 to 24 within 3 s. It neither shuns nor is shunned. The others are on time. It has every block in the end. | The limit was 17 after 0.3 s. Nobody was shunned. The others took at most 667 ms. It had all after 53 s, in a run made longer to see that. | agrees |

- **1 and 2.** N1 spoke of silence. The clock in fact runs from the sending of the newest packet that is known to have arrived. N1 now says so.
- **5.** The reader forgot that the pace allows for loss (P5). The lab's client also waits for each block to be signed, as in the first reader's 7.
- **8.** K2 left out that an only producer need not sync again. It now says so.
- **9.** K1 left out that the second block is delivered if it is asked for by hash. It now says so.

Situations 1, 6 and 7 needed temporary log lines, and 7 a temporary call to make the request. With only today's log the score would be 3 of 10.
Situation 4 tested little of the shunning: a withholder that is no longer asked stays a neighbour.

### A slow node finishes nothing for half a minute

Situation 10, as first played, **broke `stable` and `arrives`**. The run ended 27 s after the first block, and the slow node had delivered none. Its line carries one in about 4 s.
It had all 12 open at once. In the longer run its first delivery came after 32.5 s, and it discarded what it had of three blocks.
That run broke no promise, but only because it lasted longer. The cause has not been traced, and nothing is fixed. To see it, play this with `rhizome sim FILE --hollow`:

```toml
nodes = 30
blocks = 12
block_intervals_s = [1.0]

[[group]]
among = "node:5"
downlink_mbit = 20
```
