# The view of the network, and members that move

**Each member signs a report of 154 bytes, and every node pulls the newest of each from its neighbours, in datagrams that go anyway.**

## The problem

A node knew its 12 neighbours. Nobody could tell how much stake read a format, so nobody could choose a height at which to change it. A member that moved
was found only through relays, after 0.7 s. Whatever cures that may cost 3,000 idle nodes 1 % of a block's traffic, which is 100 kB and 200 datagrams in 2 s.
CPU is scarcer than that: 1 % of a relay's 250 ms a block is 26 signatures.

## Options

Only the chosen one was built. The others' figures are calculated, for 3,000 members, 11 neighbours and 94 µs a signature.

| Option | Cost | Verdict |
|---|---|---|
| Every member reports every 10 s | 600 signatures and 56 ms in 2 s | No. The period must grow with the roster. |
| Push each report to all neighbours, as vouchers go | 18 kB in 2 s at 5 reports a second | The sender sets the pace, so a roster change brings 3,000 signatures at once. A restart needs a second mechanism. |
| Verify only when somebody reads the view | No signature while idle | A neighbour forges a higher number for every member, and honest nodes drop the true reports for those. |
| Ask all members when somebody reads the view | 6,000 datagrams and 3,000 key agreements a call | Hidden members cannot be asked, and addresses must spread unasked. |
| Compare hashes of 64 buckets with one neighbour at a time | 750 bytes for each bucket that differs | Buckets differ for ever between nodes whose rosters do. |
| **Each node lists its reports in the order in which it took them, and neighbours pull** | 16 bytes a link for each report, and the report once | Chosen. One mechanism covers news, loss, a new link and a restart, and the reader sets the pace. |

Reports with an address have a list of their own. Otherwise one would wait over a minute behind a start's 3,000.

## Which report is newer

| Rule | What breaks it |
|---|---|
| A counter on disk, as Monad's | A wiped or restored disk. The operator must then raise it. |
| The time of day, as Solana's and Commonware's | A clock that was once ahead silences the member until that time comes. |
| **Count from 1, and outbid what neighbours show of the same key**, as OSPF does (RFC 2328, section 13.4) | Chosen. It costs a restart one more exchange. The low bits are random, so two lives never sign one number. |

An age is the sum of the times for which nodes held the report, so no two clocks need agree. Reports do not expire: a member that is down still counts by its last word,
and is marked silent. Had they expired by age, one relay's lie could take a member's stake out of `formats`.

## Addresses

Solana's records once drew 300 Mbit/s to a stopped node. Here a node sends an advertised address a sealed token and nothing else, until the member returns that.
A hostile member can so aim 24 datagrams of 99 bytes from each node, and then one in 10 s. Among 3,000 that is 7 MB once and 30 kB a second, by calculation.

- **The first build left votes at the old address** for their usual 0.7 s, since they keep proofs of their own. A proven move now replaces that proof.
- **It also began a new round of tests with each report.** By reading, an address of the other IP version then used up the member's ration, and starved the one that could answer.

Real, 40 nodes on loopback with two cores of an overloaded host, no loss. Times count from the start of the process.

| | Runs |
|---|---|
| All 40 start, until every view is whole | 2.4 and 4.5 s |
| Five restart, until one other node has their new reports | 1.1 to 1.9 s, in six runs, of which two with empty disks |
| Until their own views are whole | 1.5 to 2.9 s |
| One moves, until all 39 have proven its address | 0.9 to 2.2 s, in six runs |
| The first vote from each of the 39, 5 s later: the median | 1 to 9 ms in four runs; 710 and 739 ms without `advertise` |
| `GET /v1/network`; `rhizome network` | 0.6 ms; 12 ms |

In one run, 18 of 39 votes that were sent as soon as the moved process answered were dropped. By reading, that is the votes' rule of at most once: a sender that cannot
rule out that the last process took a vote gives it up. It applies to any restart.

## What it costs

Simulated at 30 % loss, one run each, with the switch off and on. The simulator charges 94 µs for each report that a node verifies.
Figures are the median node's in 2 s. The limit of 1 % is 100 kB and 200 datagrams.

| The first build | Sent, kB | CPU, ms |
|---|---|---|
| 100 nodes with whole views, and a block of 1 kB every 2 s | 138 to 144 | 18 to 18, with 10 signatures |
| 3,000 nodes, 10 to 30 s after all have started, and such a block every 10 s | 84 to 104 | 5.6 to 12.2 |

Datagrams did not rise among the 100: 503 to 491 sent. Among the 3,000 they were 285 and 291, as the mean of runs of different lengths.

**That build's views were not whole after 141 s among 3,000.** The mean node had verified 3,100 reports, where about 3,900 were due by calculation. A lost request for a page was repeated after 1 s,
so a node read a neighbour's log at 20 places a second while that grew by 30. Now it asks again after 0.4 s, and a page leaves out what its reader has listed. The two were not measured apart.

| 3,000 nodes with that cure. The run without reports is of the first build. | Sent, kB | CPU, ms |
|---|---|---|
| 10 to 30 s after all have started | 84 to 104 | 5.6 to 12.1 |
| 100 to 110 s after, when the checks have died down | 79 or 90, to 85 | 5.3 or 5.9, to 7.0 |
| The 20 s in which a sixth are killed and come back | 107 to 136 | 10.7 to 16.7 |

The mean node verified 3,850 reports in 131 s. At the end it lacked 400, which is what the restarted sixth alone should lack after 18 s. The run does not count the two groups apart.

**Catching up costs about 6 ms in 2 s, which is 2.5 % of a relay's CPU for a block,** for 100 s after a cold start. While large blocks pass, ordinary reports get as little as a quarter of the time.
Only a unit test shows that: no run of 3,000 had large blocks, so what reports add to their p99 was not measured.
