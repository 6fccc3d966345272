# Calms without clocks

**A witness numbers its calms, and a producer counts a receipt at once only if it had heard that number before it signed the block.** This replaces the comparison of durations in [stable quorums](stable-quorums.md), which [a paused hypervisor](bugs/jn3-stopped-clocks-count-a-lost-receipt.md) defeats.

| Option | Why not |
|---|---|
| Always ask twice | A round trip and twice the receipts for every 201. |
| Check the producer's clock against the growth of each witness's seconds of calm | It needs no new message. But a new calm can be as long as the old one should be, and in the tester's case the two were both a few seconds. |
| Draw a new incarnation for each calm | The second way of counting needs one incarnation across two answers. A witness that keeps returning would then stop all confirmations, where it costs a round trip. |
| Put the number where the seconds were | 0.6.0 would read it as seconds, and count receipts that it must not. |
| **Two new kinds of receipt, for producers that ask for them** | Chosen. |

A request asks for them by a bit of its padding, which 0.6.0 ignores. A witness remembers that bit for each producer, since it sends receipts to neighbours unasked.
A producer of 0.6.0 is told of 0 seconds of calm, and a witness of 0.6.0 names no calm. So a mixed pair asks twice, and the bug is cured once the producer has upgraded.

The number has 16 bits, and its carry goes into the incarnation. Otherwise a liar could bring an old number back with 65,536 requests.

At first a process heard of the calms only from the receipts for its first block. A burst of 100 first blocks at 30 % loss then had 89 confirmed in 1.5 s, where a simulated test demands all. So a producer now asks for them beside the rounds of its start.

**The cost** is the one for which this option was first turned down. Each producer's first block after a witness's start or a handover takes a further round trip. Among thousands of producers in turn that can be most blocks.
Asking all witnesses for their calms ahead of each turn would hide it, and was not built. A chain pays nothing while its witnesses run.

`receipts_model.rs` already took "calm since before the block was signed" as exact. Now the code does too.
