# On crowded machines

**The machine is full, and half of its work is the network's.** With three relays on two cores a delivery takes about half of the CPU time that the
machine spends on the block. No order of jobs changes that. What a node can cure is the tail, which comes from how a slow node behaves.

**`cut-off` broke because nothing bounded a piece's wait for its check.** That wait was up to a second. A neighbour is now sent nothing while
a check of its pieces is overdue.

All figures are from many machines, unless they say otherwise: 121 nodes on 41 virtual machines of two cores, as in [the earlier runs](machines.md), with 8 MiB every 2 s,
30 % loss and three hostile nodes. This supersedes the list of what to try next in [the account from one machine](stand-in.md).

## How to measure

The machines drift by 10 % in minutes. So a test build read its settings from a list, and took the next one with each block, on every node at once.
A run of 60 blocks then compares seven settings on the same trees, to about 10 ms. Settings that move the trees were held for 12 blocks.

## Where the time goes

The mean machine at `1850b35`, in ms of CPU a block, from each thread's `schedstat`. It is over 90 % busy from 0.1 to 0.8 s after the publish.

| | ms |
|---|--:|
| The tunnel and its helpers, about 12 µs for each packet in or out | 850 |
| Three packet threads | 590 |
| Stolen by the host | 230 |
| Workers | 110 |
| Storing | 33 |
| The recording client, and serving it | 45 |

`rhizome explain` on the same run, without its first four blocks, named "short of CPU" for each of these:

| ms | Producer's uplink | Hops | Repair | CPU at the end | Disk | All |
|---|--:|--:|--:|--:|--:|--:|
| 12 median deliveries | 377 | 460 | 10 | 47 | 17 | 908 |
| The 24 slowest | 381 | 633 | 46 | 113 | 25 | 1,202 |

A hop takes about 100 ms more than its link, where the trees assumed 9. The machines differ by a third in speed, and a queue magnifies that:
a datagram waited 3 to 9 ms in the socket on the fast ones, and 40 to 120 on the slowest. That one machine had 73 of the 223 slowest deliveries.

Our suspects were mostly innocent. Decoding, storing and the client are small. The controller cut a limit 3 times in 2,340 deliveries.

| Tried, block by block | p50 against none, ms |
|---|--:|
| Decoding on the workers, so that forwarding goes first | +31 |
| No gathering; gathering for 12 ms | +14; +1 |
| A pacer's burst of 12 ms | +11 |
| No recoding before full rank, which the design asks for | −31 |
| None once the whole generation is in the inbox | +12 |
| Feedback every 40 ms | −8 |
| No grants | −13 |
| No parity on demand, for 6 % fewer pieces | −17 |
| Less redundancy, for 5 % fewer pieces | −1 |

## `cut-off`

From the kernel's time of arrival to the verdict, a batch's first piece waited 11 ms at the median, **over 100 ms in 6.5 % of cases, and up to 1,040 ms**.
Up to 460 ms of it was in the socket, and the rest in the inbox. A starved packet thread takes in 256 datagrams a turn. Its allowance, which counts the time
that it was preempted, is soon spent, and the workers then return two batches a turn. So one sender's inbox grew to 600 pieces, and all that while the
node sent to it. The promise seldom broke only because a polluter is new to a node, and so has no backlog there and few requests.

No priority for checks can bound that on a machine that has too little CPU. But the promise is about sending, and a node can always not send. So it holds
back a neighbour's pieces while any of that neighbour's has waited 50 ms, and everyone's while its socket is that far behind.

We expected that to cost time, and it does not. A node that is behind stops spending its CPU on others, who then pull elsewhere. The usual block's p97 was
986 ms with it and 1,049 without, and in a later run 989 both ways. Simulated relays with a tenth of a core, beside polluters, were slower: a p99 of 2,045 to 3,276 ms against 2,046 to 2,176.

**The witness was at fault too.** A real polluter dated a piece by when it read it, and on these machines it was up to 111 ms behind its own socket.
So we cannot say whose wait made the first breach, of 24 ms. The simulator never showed either, since its starved nodes read all that waits at once.

## Waiting for a liar

Of six deliveries over 1.3 s that we followed in the traces, five were of a slow node whose parent was the sinkhole, in the first three blocks. [Timeouts stretch](cpu.md#short-of-cores) by twice
the sum of a node's late timers, and that came to 1.3 s. One node had all that its honest parents would bring after 1.1 s, and sat idle until 1.6 s.

| Runs of six blocks | Mean of the 7 slowest, ms | Received |
|---|---|---|
| As it was | 1,333, 1,155, 1,173, 1,294, 1,303, 1,173, 1,290 | 1.31 to 1.39 |
| No stretch but the socket's lag | 1,043, 1,127, 1,046, 1,075 | 1.49 to 1.54 |
| A quarter of the stretch | 1,113, 1,117 | 1.45, 1.46 |
| At most 120 ms | 1,207, 1,103 | 1.42, 1.41 |
| A sum that fades in 150 ms | 1,123, 1,187 | 1.40, 1.38 |
| **Only the socket's lag for a sender that has delivered nothing** | 1,026, 1,111 | 1.34, 1.36 |

The stretch does save bytes among honest nodes, so it stays for them. It stays for all unless half of the block has come within 2 s: without that, a simulated mesh that was starved throughout collapsed in five runs of eight. A liar that delivers one generation first still gets it.

## Keeping the checks on the packet thread

A thread that waits for its core now runs all brief jobs itself, [for up to 10 ms of a turn](bugs/starved-node-falls-behind.md). [One machine had shown no gain](stand-in.md#what-did-not) from that. Here the longest wait in an inbox fell from
479 to 146 ms, and the p50 by 24 ms in one run and by 1 in another. With the hold above, the wait for a verdict fell from 218 to 122 ms at p99.9.

## A slow relay's place in the trees

Penalties for lateness already take children from a relay that is badly starved. Simulated, one with 0.22 of a core went from 39 children to 22, and back.
They miss one that is only a third slower than the rest, which still serves and adds 100 ms to every subtree. So a relay adds twice its socket's mean lag to its distances.

| Held for 12 blocks, of which the last 9 count | The usual block's p97 less its p50, ms |
|---|---|
| Nothing | 180, 228, 162, 131, 165 |
| Nothing, but a hop of 20 ms for everyone | 146 |
| A lower rate for late timers, as for a thin line | 127, 133, 161 |
| A lower rate for the socket's lag | 110, 113 |
| The lag added to the distance | 113, 110, 145 |
| **Twice the lag** | 84, 92, 152 |
| Four times | 71 |

A lower rate prices load, and when every relay is crowded all prices rise: 2.5 times for everyone cost 36 ms. A longer distance says what is true, and moves the large subtrees first.
But a sinkhole's offers look better beside honest ones that have grown. In trees deeper than these, honest distances may also pass the 380 ms to which a suspect's are raised. That is untried.

## Cold memory

The first run on new machines had a p99 of 1,405 ms, all from its first three blocks, and no later run showed that. A virtual machine's page is backed only when it is first used,
which took 14 µs where a page that had been used took 2. So we had another process take all the used pages before each run of six blocks:

| | The first block's p50, ms | p99 |
|---|---|---|
| Nothing | 1,033, 1,043 | 1,228, 1,172 |
| **The node touches 64 MiB at its start, and keeps freed memory for ten minutes** | 836, 865 | 1,016, 1,088 |

That costs 10 MiB at the median node, and 25 at the largest. When another process touched the memory and gave it back, nothing was gained. New machines were not tried again.

## The result

Runs of 20 blocks, in turns. Every promise that they exercised held in all fifteen. **The aim of 0.75 of 0.2.0's p99 is missed: it is 0.84 at best.** That aim is only 60 ms above the median that this much work allows.

| | p50 | p99 | Max, ms | Received | CPU a block, ms |
|---|---|---|---|---|---|
| 0.2.0 | 885, 913, 911 | 1,136, 1,169, 1,118 | 1,464, 1,691, 1,480 | 1.35 | 234 |
| Cheaper arithmetic, and the three changes before the last | 848, 825, 842 | 1,096, 985, 1,119 | 1,211, 1,110, 1,174 | 1.35 | 212 |
| And the lag in the distance | 832, 810, 811 | 1,023, 992, 1,017 | 1,154, 1,106, 1,123 | 1.37 | 212 |
| *A quarter of an hour later:* 0.2.0 | 926, 939, 950 | 1,180, 1,178, 1,190 | 1,763, 1,313, 1,748 | 1.37 | 242 |
| All of this, with the new rate limits and one rule for timeouts | 825, 812, 841 | 1,009, 983, 1,005 | 1,072, 1,048, 1,196 | 1.33 | 216 |

With one node a machine, one run of 12 blocks each, the last build had a p50 of 607 ms and a p99 of 717, and 0.2.0 had 636 and 806.

The first seven trial runs, one of them of 0.2.0, all broke `on-time` or `recovers`. One broke `cut-off` too, in a block played without the hold. A later trial broke `on-time` and `recovers` beside a process that held most of the memory.
One was void, because it began before the last had ended.

These are later runs of `ac2dcb1`, with 121 and 301 nodes. They too give 0.84 to 0.85 of 0.2.0's p99.

| Nodes | | p50 | p99 | Received | Broken |
| --- | --- | --- | --- | --- | --- |
| 121 | 0.2.0 | 932; 966; 897 | 1,225; 1,292; 1,197 | 1.35 to 1.37 | none; none; **`on-time`** and **`recovers`** |
| 121 | `ac2dcb1` | 855; 857; 853 | 1,073; 1,033; 997 | 1.34 | none |
| 301 | 0.2.0 | 1,017; 1,013; 1,008 | 1,254; 1,254; 1,241 | 1.44 | none; then twice **`on-time`** and **`recovers`** |
| 301 | `ac2dcb1` | 898; 922; 890 | 1,071; 1,084; 1,041 | 1.37 to 1.38 | none; **`recovers`**, by 37 ms on one block; none |
| 301 | `ac2dcb1`, one run of 60 blocks with kills and pauses | 879 | 1,115 | 1.39 | none |
