# Sentries and followers

> **Partly superseded:** the restart for a change of pins (see [votes and changing validators](votes.md)), and followers that nobody has agreed to (see [open followers](open-followers.md)).

**One concept, a link that both operators have pinned by key, gives hidden members, sentries and followers.** Followers are served last, and their reports move
no limit.

Validators hide behind sentries, and every chain has RPC nodes that are not validators. We had neither. A firewall in front of a
member left it at the mercy of the lottery: among 1,000 nodes, five of ten such members got no block. A producer behind two
was never ready, because it waited for three answers.

## One concept

A *pin* is a link that both operators have asked for by key. The other two features are what is left of a node that the lottery
cannot find: with no address in the roster it is a hidden member, and with no entry a follower. Neither has a mode, a frame or
a handshake of its own.

| Question | Answer |
|---|---|
| Twelve peers | Pins are among the twelve. Their slots stay empty while they are down, so that nobody has to be evicted when they return. |
| `cut-off`, when keys are free | A key gets a link only if the operator named it. And a member examines no piece of a follower's, so there is nothing to count. Followers cut each other off as members do. |
| Receipts and the quorum | Only members count. The default quorum is half of the nodes that could answer, so one sentry of two is enough to start. |
| By hash | The mesh does not know a follower's key. Whoever pins it signs the query anew, with a quarter of its own allowance. |

**Not built: followers that nobody has agreed to.** Spare slots for strangers need a table of keys that grows, a way to find
those slots, and a rule for who gets them. With free keys the rule gives them all to one attacker, and each then pulls 50 Mbit/s.
An operator who wants a public service can run followers and pin whoever signs up. The price was a restart for each change of pins, [until they could be reloaded](votes.md).

**Not built: sentries outside the roster.** Members would have to depend on followers, and the one rule above would be gone.

## Never at a member's expense

Serving followers last was not enough. Simulated, 40 members at the target load, seed 1, members' p99 in ms. With no followers it is 636.

| Followers | Four at the producer | then | Four at each member | then |
|---|--:|--:|--:|--:|
| Honest | 619 | 651 | 721 | 662 |
| On 20 Mbit/s | 943 | 615 | 1,113 | 648 |
| Losing 60 % | 636 | 655 | 817 | 832 |
| `loss-liar` | 944 | 629 | **1,936** | 846 |
| `queue-liar` | 936 | 635 | 859 | 671 |

Once members are served, an uplink carries only followers' traffic, so all the links in use agreed that it was congested, and its
limit fell. Now their reports do not count ("then"). Ten other kinds of attacker cost at most 120 ms even before that.
We have not found where the remaining 200 ms of the lossy rows go.

Followers get what is left, and that is not much: with two blocks' worth to send for each member, their own p99 was 1,799 ms.
With about half a block for each member and one for each follower they are on time, as below.

## A hidden producer

Each of two sentries passes on half of every block. The producer judges a first hop by how soon another neighbour has its
generations, and allowed a round trip to its neighbours for that. Sentries are a millisecond from the producer but reach each other
through the mesh, so both looked faulty and all the parity went out. It now allows them the tree delay. Among 100 nodes at 20 % loss
the median node received 1.42 blocks' worth before and 1.30 after (seed 1; seed 2 had 1.29 both times).

Nobody can probe a hidden producer, so [the bounds on distances](distances.md) are lost. 300 nodes, 2 % hostile, seed 1, p99 in ms:

| | None | `lure` | `sinkhole` | `flapper` | `undercutter` |
|---|--:|--:|--:|--:|--:|
| Public producer | 636 | 655 | 666 | 634 | 633 |
| Behind two sentries | 715 | 1,087 | 1,068 | 1,059 | 703 |

The `sinkhole` run broke `polite`. Naming a public sentry in the roster, for ranging, would mend this and give away where to aim.

One of two sentries failing costs half the stripes, which no parity covers. Among 100 nodes, on two seeds, the p99 was 906 and 941 ms
when it was killed, 1,285 and 1,107 when it withheld, and **1,510** and 1,335 when it polluted. With two witnesses the producer cannot
tell which is at fault.

## What it came to

Simulated, at the target load and 30 % loss. `sentries-and-followers.toml` at its full size has 1,000 members, of which 100 are hidden
and 20 hostile, and 1,000 followers. Every promise held in each run. The code changed between them, and the last is of `04f9ed5`. p99 in ms:

| Seed, map | Members | Followers of members | Followers of followers | Slowest of 19,790 | A hidden producer among 1,000 |
|---|--:|--:|--:|--:|--:|
| 1, built in | 662 | 978 | 1,197 | 1,309 | 806, against 607 when public |
| 2, measured | 841 | 1,143 | 1,331 | **1,536** | 804 |
| 3, measured | 819 | 1,128 | 1,341 | 1,413 | **1,136** |

In the second, three deliveries to followers were late. Its members without any followers, and with the producer in the same city, had 720.
In the third, the hidden producer's first block took 1,203 and its last five under 750. We have not found why. Real processes have played
all three roles only in tests of up to eight nodes.
