# Why blocks were late inside the envelope

**The late blocks of the random disturbances had five causes, and three are cured. What remains is the backlog that a client puts after a long pause, and an uplink's limit
that is cut in a burst of loss.** At 3,000 nodes the slowest hundredth is mostly the first block, in which every hostile node is still trusted. All figures are simulated.

## The draws

At `1850b35`, `on-time` broke in 10 of the 975 draws from 100001 to 102500 that stay inside the envelope. We read those and the earlier failures with `explain`, cured the
commonest cause for a trial, and swept again to see what it had hidden. Where `explain` could not tell, we printed the late node's open requests.

| Cause | Draws | Cure |
|---|---|---|
| Loss rose between two blocks, and a downlink was cut to the 6 to 13 Mbit/s that happened to be arriving. No lower rate could show that the loss was random. | 100036, 101449, 102557, 103211, 103625 and most others | [A light load cuts no limit](measured-limits.md). |
| A request stayed with the producer for 670 to 830 ms, although most peers had the generation. Each outage of the producer's line put off the timeout, or the node's full downlink did. | 102563, 102270 | Outages extend no timeout. A full downlink does not excuse the producer. |
| Neighbours fetched a block from before a pause by catch-up. Their progress kept the producer's window shut for 3.6 s. | 100863 | [Such a block is sent live again](overload.md). |
| After a pause of 7 s or more, the client puts all the blocks that fell due, as fast as they are taken. | 101933, 102333, 114267 | None. |
| Bursts of 120 to 150 ms lost four fifths of the producer's packets, and its uplink was cut to a quarter, in mid-block or by a train. | 102621, 301036, 302435 | None. |

With early forms of all three cures, `on-time` broke in 2 of the 1,986 draws from 200001 to 205000 that stay inside the envelope. Both were blocks of a backlog: 201588 and 204270.
With the cures as merged it broke in 6 of 2,008, from 300001 to 305000: four with a pause, and two with those bursts. The worst p99 was 1.9 s.

## Requests that stay with the producer

The producer sends a second copy after all first copies, those of newer blocks too. So an excuse that is true of a relay, which serves the oldest block first, is false of the producer.

| The 83 slowest draws with bursts, light loads cutting no limit | The slowest delivery, mean | Received |
|---|--:|--:|
| Before | 1,034 ms | 1.325 |
| **Outages extend no timeout** | 999 | 1.328 |
| The producer is never a backup parent | 1,005 | 1.327 |
| Both | 986 | 1.327 |

Never taking the producer as a backup parent looked like the general cure, since both traces had it in that role. But it is the best one when a first hop has died: among 40 nodes the
block after the four busiest were killed took 20 ± 7 ms longer. The fault was in staying with the producer, not in going there.

Denying the producer the excuse of a full downlink took the slowest delivery from 1,056 to 1,015 ms, as a mean of 74 draws with a long pause. `on-time` broke in 18 of them before, and 16 after.

## The backlog after a pause

The checker takes "one block in 2 s on average" over the whole run, and owes a block that is put 4 s after a resume. A backlog of ten blocks is then still draining, at four times that rate.
With one producer, a block waits for the one before and then takes its own time, which at 220 Mbit/s adds up to about 1.4 s. Three producers that drain at once share every downlink, so no
rule can make all their blocks punctual. We left the checker as it is, and count these as misses.

## The slowest hundredth at 3,000 nodes

The target on the measured cities, six blocks. A slow delivery from Sao Paulo, as a mean of twenty:

| The producer's uplink | Straight to the node | Detours | Queues and repairs on 5.7 hops | CPU and disk |
|--:|--:|--:|--:|--:|
| 403 ms | 164 | 24 | 121 | 26 |

From Sydney, the p99 of each block as a mean of seven seeds:

| Block | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| p99, ms | 865 | 781 | 768 | 762 | 756 | 750 |

The two worst first blocks that we traced had two hostile first hops, which is more than parity covers, and a remote region that pulled its stripes across an ocean.
Without hostile nodes the first block is no slower than the rest, and three seeds take 728, 737 and 748.

One seed also showed the producer losing five of its nearest links in the first second. While a mesh forms every member is needy, so farther ones took the slots that the producer had a claim to.
We tried four remedies, each on top of the last, with a producer in Sydney:

| p99, ms | 300 nodes, 40 seeds | 3,000 nodes, 8 seeds |
|---|--:|--:|
| As it is | 768 | 824 |
| A producer has first claim to the slots for the needy | 762 | 792 |
| It ignores its own neighbours' need | 760 | |
| It never stops surveying | 764 | |
| In place of that, it ranks its links by round trip alone | 759 | |

The gain at 3,000 nodes is 32 ± 26 ms and comes from two seeds. It needs all nodes to start at once, costs 25 lines, and with it one mesh of the tests was still swapping a link after 10 s. We took none of them.

## What remains at 3,000 nodes

With early forms of the cures above, seeds 1 to 3. The aims were a mean of 750 ms, and 1 s after a kill. The producer's four busiest first hops are killed 36 ms before a block.

| p99, ms | Tokyo | Sao Paulo | Sydney |
|---|---|---|---|
| The target, six blocks | 679; 725; 677 | 732; **772**; **755** | **884**; **815**; **783** |
| The block after the kill | 880; **1,055**; 865 | 940; **1,078**; 927 | **1,804**; **1,464**; **1,076** |

A remote producer's busiest first hops are its only near neighbours, and carry over half the stripes. We did not trace those blocks. The cures did not cause it: among 100 nodes that
block took 993 ms before them and 1,005 with the new timeouts, and about 800 from Frankfurt or Washington against 1,200 from Tokyo or Sydney.
