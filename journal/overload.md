# A block that did not get out keeps the window shut, and goes down the trees again

**A neighbour that still asks for a block holds the producer's window, whether or not it makes progress. A block that two thirds of the neighbours lack when it stops being live is sent
live once more, before any catch-up is served.** This amends [the window](producer-window.md), and supersedes the rule in [outages](outages.md). All figures are simulated unless they say otherwise.

## The problem

`recovers` broke in 6 of 5,000 random disturbances, and `stable` in 42 of 792. On real processes, overloaded lines of 100 Mbit/s carried 53 to 66 % of what they could. We took
all that for one fault, in which several blocks on a full line get in each other's way. The traces showed three, and none of them is that.

**Catch-up of the producer's own block held up its new ones.** A pause or a dip left a block half sent. After 4 s it was no longer live, so each neighbour pulled a whole copy from the producer.
They made steady progress, so the block counted in the window for the 4 s that twelve copies take. The rule that should have sent it down the trees waited for that very block, or did
not apply because no link had ended. We traced three of the six failures of `recovers`, and each was this.

**The window read no progress as keeping up.** A neighbour that had completed nothing for 0.7 s did not count. So a producer on a line of 2 Mbit/s signed a block every 2 s, and told
nobody to wait. That was four of the seven failures of `stable` in 1,000 draws.

**Trains of padding ran into the backlog.** After the lines had fallen from 300 to 100 Mbit/s, every node sent a train at 200 or 300 about once a second, into its own full queue. Nodes received 1.45 times the
block, against 1.22 on lines that had always had 100. That was the audit's failure, and its cure belongs to [the limits](limits.md).

## Finding the third

Milliseconds a block at the median node, for 18 blocks offered too fast, as a mean of four seeds. *Fallen* and *far* are twelve nodes in four regions at 100 Mbit/s. *Small* is 20 nodes at 220 Mbit/s and 20 % loss,
and *target* 24 at 300 and 30 %. The links allow about 830 in the first two.

| | Fallen | Far | Small | Target |
|---|--:|--:|--:|--:|
| As it was | 1,239 | 1,034 | 547 | 476 |
| The producer penalises no first hop | 1,178 | 1,036 | 550 | 473 |
| No hedges | 1,227 | 1,035 | 549 | 467 |
| Every timeout 300 ms later | 1,177 | 1,068 | 549 | 472 |
| **No train while busy** | **979** | 1,030 | 547 | 476 |
| And a window of 1.5 tree delays | 934 | 913 | 571 | 504 |
| And a window of 2 tree delays | 923 | 970 | 581 | 523 |
| And a window of the tree delay plus the way back | 934 | 920 | 538 | 474 |

So blocks do get in each other's way, but only if the window is wider than it is. Relays then queue, requests time out and are sent twice, and at two tree delays the target's nodes receive 1.54 times the block, not 1.33.
Letting the schedule slip with the newest generation, as RACK does, gained nothing.

We built the last row, and took it out again. A block in a backlog then waits behind more, which broke `on-time` in one more draw of the four that we tried, and made two others worse by 70 and 320 ms. `on-time` ranks higher,
and real processes reach 88 % without it.

## Sending again

A test has the producer's line lose everything for 9 s, and allows the busiest of 16 nodes to send 3.0 times the blocks' size. At ease it sends about 2.2. Twelve seeds:

| | Mean | Worst |
|---|--:|--:|
| Before: catch-up, and a resend beside it | 3.12 | 3.85 |
| A block that is no longer live is only sent again | 3.05 | 3.69 |
| **So is a live one that is older than every link** | **2.82** | 3.32 |
| And relays push it unasked | 2.75 | 3.33 |
| And without parity | 2.79 | 3.39 |
| And only once the links are a second old | 2.93 | 3.32 |
| And only once the block before is complete | 2.97 | 3.64 |
| Instead, sign nothing more without a neighbour | 2.62 | 2.81 |

The rows after the third each add one thing to it. Of 32 seeds, 5 still exceed 3.0. In the one that we read, a new block left when only two links were back, and the producer sent it nearly four times over.

The last row also has every block everywhere 3.5 s sooner, and keeps `stable` through a total outage. We left it out because a sole producer is documented and tested to go on signing while it is cut off. [A later rule](bugs/k08-cut-off-producer-is-not-busy.md) keeps both.

The first version sent a block again when half of the neighbours lacked it. But the other half then leave the window open, so six liars could have had the producer read, commit to and send old blocks without pause.
Two thirds can do that only at the window's pace, and they can hold the window shut anyway.

An audit on real processes found three more faults in a draft, when its machine lost half of its cores. The draft had dropped the refusal after a block has waited 1.2 s, so calls waited 19 s.
It took what neighbours already had of a block that is sent again for their rate, which let a new block go with each. And it sent the newest first, so an older one waited 30 s. Now the first to be asked for goes first.

Another draft sent a block again for as long as it was lacked. The lab's hostile producers run the same code, and their blocks can never be completed. Those went live every 4 s, and honest nodes
ended each other's links eight times as often. On a line of 3 Mbit/s, where a block needs 25 s, it never arrived.
So a block is sent again only once, and not at all if each generation has reached some neighbour. An attempt goes live again only once too. After a longer dip, catch-up still takes a copy for each neighbour.

A call is also refused at once if the window has kept the uplink idle for 1.2 s, since a client that waits for one call makes no other that could be refused. That cost a mesh on starved
cores a second whenever the window was about to open (a p99 of 10.9 s, not 8.6). So it applies only if the neighbours are too slow to open the window within as long again.

## What it measures

The six draws that broke `recovers` now keep it. On 1,000 other draws, with a draft that still had those three faults:

| Broken, of those judged | `recovers` | `on-time` | `stable` | `lean` |
|---|--:|--:|--:|--:|
| Before | 0 of 1,000 | 3 of 899 | 7 of 155 | 11 of 277 |
| After | 0 of 1,000 | 3 of 899 | 2 of 155 | 10 of 277 |

The same three draws break `on-time`. In one, two producers drain their backlogs at once, and its p99 rose from 2.1 to 4.6 s. A window sees only its own producer's blocks.
After a pause of 9 s the blocks of the backlog are still close to `on-time`'s limit, since each waits for the one before: one of two seeds has a p99 of 1,506 ms. A total outage still breaks `stable`, because nobody is told to wait.

A later draft, which had the limits' cure and still sent a block again without a bound, broke `recovers` in 1 of 1,000 fresh draws (210365, by 34 ms) and `stable` in 3 of 160.

The audit played that draft on real processes, once on each of three virtual machines, which lost 2 to 22 % of their time to other guests. The earlier code had one run, with 63 % on overloaded lines and a p99 of 2,515 ms in `lines`.

| Programme | Runs | Result |
|---|--:|---|
| `lines` | 3 | `stable` held, at 87, 80 and 92 % short of lines and 135, 94 and 102 % short of cores. `recovers` held. `on-time` broke once, at 1,527 ms. `polite` broke in all: policers dropped 21 to 25 %. |
| `faults` | 3 | `on-time` and `recovers` held. `polite` broke twice, at 11 and 12 %. In one run two nodes had 13 peers, and in another a node said `fetching` for over 5 s with no holder in reach. |
| `producers` | 2 | All held. A third run shared its machine with another job, and broke `isolated`, `by-hash` and `recovers`. |
| `erasers`, `upgrade` | 3 each | All held. `upgrade` restarted into the same build. |
