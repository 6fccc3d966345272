# The attacks, and what they cost

**History.** These are the attacks that were played up to 0.4.0, with the figures of the code at the time. [Security](../docs/security.md#attacks) has the present defences and limits.

An attacker is a member of the roster. It has valid keys, speaks the real protocol, may behave well at
first, and may sit next to the producer or surround a victim. The promises are made for 2 % of such
members. Why a bad piece cannot pass the check is argued in [security.md](../docs/security.md). This page lists
what an attacker can try, what a node does about it, and what that costs.

The node answers in three ways, and keeps them apart:

- **Proof cuts a peer off.** Proof is a piece that fails the homomorphic check against the very
  manifest that its sender meant, or a query or offer with a false signature. One is enough. The cut-off is stored, and only the operator lifts it.
- **Suspicion moves requests.** An honest peer can be late too, so lateness only steers requests elsewhere,
  and fades. A peer that is useless or a nuisance is replaced, and may come back after three minutes.
- **Everything else is rationed.** Each thing that a peer can make a node keep, check, read or send has a
  bound for that peer.

## Running an attack

```sh
rhizome sim --attacker sinkhole                  # one beside the producer, and two observers
rhizome devnet --nodes 12 --attacker polluter    # the same on real processes
rhizome sim --nodes 300 --hostile 0.02           # all the kinds that need no producer's key, dealt in turn
rhizome sim --hostile 0.1 --hostile-kinds withholder@5,polluter@5   # all behave well until block 5
rhizome sim --attacker teaser --nodes 16 --blocks 64 --block-size 1400000   # the long form
```

Some harm shows only after dozens of blocks, so `.ci/run` also plays each kind and each attack scenario for 64 blocks, with a
window of 32. It leaves out `header-flooder`, `runaway`, `spammer`, `pecker` and `herald`, which take minutes each.
[A suite](../scenarios/regression/attacks.txt) plays the attacks that once broke a promise, on eight more seeds each.

No node has a hostile switch. A lab peer (`crates/rhizome-lab/src/hostile`) runs an ordinary mesh and
rewrites what passes between it and the wire, with the same code in the simulator and the devnet. (False
round trips, loss counts and grants need the link's help, since reports are sealed. No setting of a node reaches that code.) It
writes down the bad pieces that it sent and the pieces that it got, and checks those itself, apart from
its mesh. `clean` and `cut-off` are judged from that testimony.

## Bad pieces

| Kind | What it does | What the node does |
|---|---|---|
| `polluter` | Corrupts every piece. | Recodes only checked pieces. A sender is in one check at a time, with at most 20, and its first bad one cuts it off. |
| `rare-polluter` | Corrupts one piece in 300. | Checks every piece, whatever the sender's past. |
| `last-polluter` | Corrupts the pieces that complete a generation. | Decodes only checked pieces. |
| `surplus-polluter` | Sends bad pieces of generations that are already whole. | Compares surplus with the decoded bytes, and checks whatever differs. |
| `canceller` | Sends pairs with opposite errors. | Weighs each piece of a batch by a secret random number. |
| `poisoner` | Corrupts only old blocks, and lists heights that do not exist. | Checks catch-up like a live block. Only a signed header proves a height. |
| `useless` | Sends one valid piece over and over. | Counts progress by rank, and requests a stalled generation elsewhere. |
| `unmixable` | Sends valid pieces whose coefficients are at the limit. | Combines fewer rows at a time, and starts from small coefficients again once it has decoded. |
| `flattener` | Sends valid pieces that seem to have full rank, and lack one dimension in the field. | After the failed decode, takes only small rows, which always decode, and asks another peer first. |
| `misbinder` | Sends junk ahead of each manifest, bound to one that does not exist. | Holds at most 1,024 pieces of a peer that await a manifest, and takes them back when the manifest comes. This is no proof. |
| `forger` | Sends headers and manifests with false signatures. | Checks a bounded number at once, and replaces a peer that sends more than one a second. |
| `jammer` | Sends 25,000 forged manifests a second, where nobody can replace it. | Leaves its headers and manifests unread for 16 s, and requests elsewhere meanwhile. |
| `notary` | Has a node relay blocks of its own making, and sends 6,000 valid manifests a second and no piece. | Checks 200 a second of those that no pieces pay for, after all batches. |

## Keeping things back

| Kind | What it does | What the node does |
|---|---|---|
| `withholder` | Offers, reports truly, and sends no pieces. | Takes it out of all trees at the first generation that it keeps back. |
| `part-withholder` | The same with a third of the generations. | The same. |
| `sly-withholder` | Keeps back half, and says that it lacks those. | Takes it out once it has been later than its fellows for three rounds or more. |
| `busy-withholder` | Keeps back half, and states a backlog. | The same. |
| `lossy-withholder` | Keeps back half, and numbers their pieces as if outages had taken them. | The same. |
| `slow` | Sends a piece of each generation every 30 ms. | A trickle earns no more time. |
| `teaser` | Sends everyone the same 31 of a generation's 32 dimensions. | Requests the last from a neighbour of higher rank, in the end from the producer. |
| `swallower` | Takes generations from the producer and tells no one else. | The producer sees that no other neighbour gets those generations. It sends again what the fewest hold, and gives that first hop's stripes to others. |
| `turncoat` | Draws routes and serves well, but with all its like withholds every fourth block. | Service earns no credit, so its first strike takes it out of all trees. |
| `dialler` | Dials everyone, claims a route and few neighbours, and relays nothing. | Ranks each link by a hash of both keys and the round trip, and lets the better displace the worse, so dialling first or often wins nothing. A claim of need wins two slots at most. Replaces a peer that ignores two blocks, and a neighbour if strangers get blocks and it does not. |

## Lies

Distances and loads cannot be checked, and honest nodes pass them on. This is the design's soft spot.

| Kind | What it does | What the node does |
|---|---|---|
| `lure` | Offers every stripe at no distance and no load, and serves what it can. | Believes no route quicker than a probe of the producer, no neighbour close to that in most stripes, and nobody far idler than the rest. After a block, adds to its offers what its own reports show them to lack. |
| `sinkhole` | The same, claims every generation, and sends nothing. | The same, and then as for a withholder. The producer takes it as no witness for a generation that it claimed early. After one block no route through it counts as short. |
| `undercutter` | Takes a third off its true distances. | The same. A lie of under 35 ms passes for a good route. |
| `flapper` | Offers the best routes and takes them back, five times a second. | Counts each withdrawn offer against it. |
| `burden`, `half-burden` | Subscribes to all stripes, or half, from everyone, for the most and farthest nodes possible. | Caps what a claimed tail gains. Treats whoever subscribes to most stripes as a leaf. |
| `rank-liar` | Claims every generation and an idle uplink. | Pulls only a few generations from a peer until it has finished one. |
| `age-liar` | Passes new headers on as 3.7 s old. | Believes no live header to be older than 200 ms. |
| `far-liar` | The same, and makes its neighbours measure a round trip of 2.3 s. | See `deafener`. |
| `loss-liar` | Makes its links report 65 % loss. | Believes at most 60 %. |
| `queue-liar` | Withholds, pleading a full uplink, and makes its senders measure a queue. | A full uplink excuses only a sender that has delivered, and a queue at most 150 ms. One link's queue slows that link only. |
| `miser` | Grants producers the lowest rate that there is. | Deals stripes to first hops that can take them. |
| `swinger` | Makes its links' loss swing between all and none. | Believes at most 60 %, and adds redundancy for that link only. |
| `choker` | Requests a trickle of an old block between blocks, and reports 90 % of it lost. | Up to a third of the neighbours move only their own links. |
| `perjurer` | An open follower that alters the witnesses' signed word, or redates it. | The signature fails, and the sender is cut off. |
| `hoarder` | An open follower that claims the freshest word, and passes it on 6 s late. | The word is dated by the receiver's own token. It takes the word from another neighbour. |
| `misleader` | An open follower that refers every newcomer to a victim's host. | One hello for each referral, which is no larger. |
| `gatecrasher` | Asks a member for cookies, pages and slots 3,000 times a second. | Three rations, and four grants a second. |
| `eraser` | Tells a node that has just started of a far position, and of headers up to there. | Takes no position from a neighbour, so the headers wait. |
| `prophet` | Knows a block's bytes, and spreads a generation before its producer has sent it. | The producer holds no such report against a neighbour, and seeds the generation anyway. |

## Volume

| Kind | What it does | What the node does |
|---|---|---|
| `glutton` | Requests all of every block from everyone, live and stored, and never admits to a piece. | Serves it last once it has had two generations three times over, and then by ration. After three such blocks it replaces it, and refuses it for twice as long each time. Rations disk reads and replies. |
| `chatterer` | Signs 50 reports of itself a second, and another for each neighbour. | Verifies only those that it has asked for: a burst of 8, then four in a period. |
| `aimer` | The same, and advertises ever other ports of its target's host. | Sends 24 tests and then one in 10 s, and uses no address that has not answered. |
| `censor` | Offers newer reports of all members as urgent, and sends only old ones with false ages. | Asks another neighbour after 0.5 s. |
| `report-forger` | Offers newer reports of all members, and signs them itself. | Cuts it off at the first. |
| `beggar` | Asks for every manifest of the newest block, over and over. | Sends only four copies ahead of pieces, and counts 32 as a wasted generation. |
| `clogger` | Has a node relay blocks of its own making, and sends valid pieces that each need other generators. | Gives senders and blocks their batches in turn. Keeps two transfers for its offers of a block, and none that is not requested. |
| `lodger` | Has a node open empty blocks under its accomplices' keys. Only the simulator shares keys. | Rations such transfers, and counts them all as one producer's when memory is full. |
| `flooder` | Fills its uplink with valid frames of every kind. | Clears useless pieces without the curve, and replaces a peer that keeps sending more useless frames than useful ones. |
| `pesterer` | Floods 200 signed queries by hash a second, offers blocks that it does not have, and sends no pieces. | Passes on four queries a second for each member, rations look-ups for each neighbour, and adds another path when a block is behind time. |
| `false-asker` | Sends 40,000 queries a second with false signatures. | Cuts it off at the first, even if it is a pin. |
| `query-replayer` | Records other members' signed queries, and floods them again. | A query signs its asker's time. One that is 5 s older than that member's newest is charged to nobody, and goes no further. |
| `chaos` | Sends frames and signs headers with arbitrary fields, to look for panics. | Bounds every field where it is parsed. |
| `replayer` | Sends recorded datagrams and handshakes again. | Accepts each packet number once. An old handshake disturbs no link. |
| `spoofer` | Sends such datagrams altered, under an honest peer's address and key. | Never acts on a source address, and holds nothing unauthenticated against anyone. |

## Hostile producers

A producer can always spoil its own blocks, and nothing is promised for them. It must not get other bytes
delivered, a relay blamed, or another producer's blocks delayed.

| Kind | What it does | What the node does |
|---|---|---|
| `equivocator` | Signs two blocks for a height, and shows each to half its neighbours. | Stands by the first header, and keeps both as evidence. Nodes may deliver different blocks. Each is told of the dispute, and gets the other block when its client asks by hash. |
| `staller` | Shows one neighbour a rival block, and answers queries for it with ever new headers and no pieces. | Times the search and not its transfers, so no offer puts off the flood. |
| `framer` | Signs two sets of manifests under one header. | Drops a piece that is bound to the other set, without blame. |
| `false-spares` | Sends its block truly, and parity generations of other bytes with the true manifests inside. | Checks what it restores before it passes any on, and then fetches the generations themselves. |
| `trapdoor-forger` | Sends pieces that pass the check and are wrong. | Refuses the decode or the hash, blames nobody, scores no neighbour by that block, and tries again ever more rarely. |
| `far-future` | Publishes blocks at heights above 2^62. | Makes headers far beyond [the position](../docs/embedding.md#several-producers) wait, and takes no piece of their blocks. |
| `header-flooder` | Signs 100 such headers a second, with no blocks. | The same. At most 280 headers wait for each neighbour. |
| `runaway` | Signs headers for its next turns, 100 a second. | Takes only those within the horizon, and closes no height above the position. |
| `pecker` | Publishes 100 blocks of one byte a second, for its coming turns. | Carries one for each of its turns, as the position comes near. |
| `reviver` | Announces the same 24 duds over and over. A dud is a signed header whose block never comes. | Tries each again ever more rarely. |
| `boaster` | Announces a dud for each of its turns as that comes, and lists them all as held. | A block that few neighbours offer [does not keep a node unready](../docs/guarantees.md#ready-and-404) while most members lack it. |
| `herald` | Announces the largest dud for each of its turns, serves every manifest, and sends no pieces. | Sends ever less feedback on a block that does not come. Only the nearest blocks' manifests go ahead of pieces. |
| `dud-only` | Announces twelve duds as an honest block begins. | Takes only those within the horizon. |
| `deafener` | The same, with a false round trip of 2.3 s, so that they seem old. | Believes no header to have taken more than 200 ms from a neighbour, and judges neighbours by how long it has itself known of a block. |
| `evictor` | Announces a dud of the largest size for each accomplice's key while an honest block arrives. Only the simulator shares keys. | Charges memory for what has arrived of a block, not for what its header claims. The unfinished block farthest from the position makes room. |
| `misdater` | Signs true blocks whose headers say that none came before. | Among several producers, reports a gap for every height that the watermark passes undelivered, whatever a header says. |
| `spammer` | Publishes 8 MiB every 400 ms, for its coming turns. | The same as for `pecker`. Blocks go out in the order of their distance from the position. |
| `hopper` | Announces a dud about every 2 s, for its next unused turn. | Builds trees for the producers after the position, whatever headers come. |
| `crowder` | Publishes 16 MiB for each turn as soon as that is within 16 heights of the position. | The same as for `spammer`. |
| `latecomer` | Publishes 16 MiB for each turn just too late, as the next block begins. | The same. |

## What it costs

These figures are from before [parity generations](spares.md), unless a row says otherwise.
Simulated, at the target load: 8 MiB blocks, 300 Mbit/s and 30 % loss. *Alone* is one attacker beside the
producer, among 40 nodes, for 8 blocks. *2 %* is six of the one kind, placed at random among 300 nodes, for 4
blocks. Times are from publish to delivery, in milliseconds. *Sent* (in block sizes) and *CPU* (in
milliseconds) are the busiest honest node's, for each block. `observer` is the same run with no attack.

Each figure is one run with one seed, so read a difference of under 100 ms as none.
`cargo run --release -p rhizome-lab --example threats` prints the table afresh.

| Kind | Alone: p50 | p99 | Sent | CPU | 2 %: p50 | p99 | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| `observer` | 562 | 687 | 2.1 | 146 | 624 | 772 |  |
| `polluter` | 583 | 789 | 2.3 | 150 | 623 | 722 |  |
| `withholder` | 576 | 738 | 2.2 | 148 | 624 | 703 |  |
| `sinkhole` | 597 | 768 | 2.2 | 148 | 635 | 955 |  |
| `glutton` | 569 | 688 | 3.4 | 188 | 627 | 754 |  |
| `rare-polluter` | 577 | 836 | 2.2 | 150 | 628 | 754 |  |
| `dialler` | 566 | 743 | 2.1 | 147 | 626 | 741 |  |
| `rank-liar` | 603 | 773 | 2.1 | 148 | 626 | 711 |  |
| `flooder` | 565 | 699 | 2.1 | 165 | 623 | 707 |  |
| `turncoat` | 572 | 775 | 2.2 | 146 | 689 | 839 |  |
| `forger` | 568 | 730 | 2.1 | 149 | 630 | 750 |  |
| `last-polluter` | 577 | 804 | 2.3 | 150 | 627 | 743 |  |
| `slow` | 581 | 756 | 2.2 | 149 | 623 | 733 |  |
| `undercutter` | 571 | 705 | 2.1 | 146 | 687 | 824 |  |
| `useless` | 570 | 751 | 2.2 | 151 | 624 | 700 |  |
| `replayer` | 561 | 720 | 2.1 | 146 | 626 | 713 |  |
| `canceller` | 579 | 725 | 2.1 | 148 | 623 | 715 |  |
| `swallower` | 576 | 787 | 2.2 | 148 | 623 | 772 |  |
| `burden` | 565 | 681 | 2.3 | 150 | 612 | 714 |  |
| `loss-liar` | 611 | 913 | 2.2 | 151 | 634 | 794 |  |
| `poisoner` | 567 | 676 | 2.4 | 148 | 597 | 673 |  |
| `flapper` | 575 | 743 | 2.1 | 152 | 672 | 873 |  |
| `unmixable` | 588 | 738 | 2.1 | 154 | 622 | 726 |  |
| `surplus-polluter` | 589 | 926 | 2.6 | 151 | 625 | 736 |  |
| `queue-liar` | 587 | 749 | 2.2 | 149 | 626 | 770 |  |
| `spoofer` | 558 | 695 | 2.1 | 148 | 604 | 702 |  |
| `lure` | 566 | 742 | 2.2 | 147 | 779 | 963 |  |
| `teaser` | 595 | 948 | 2.2 | 158 | 623 | 956 |  |
| `age-liar` | 559 | 699 | 2.1 | 146 | 619 | 699 |  |
| `misbinder` | 589 | 762 | 2.3 | 163 | 625 | 747 |  |
| `half-burden` | 705 | 893 | 2.4 | 167 | 689 | 821 |  |
| `equivocator` | 554 | 711 | 3.0 | 181 |  |  |  |
| `framer` | 585 | 712 | 3.2 | 231 |  |  | `neighbours` alone |
| `false-spares` (a later version) | 532 | 591 | 2.2 | 213 |  |  |  |
| `trapdoor-forger` | 554 | 749 | 3.0 | 240 |  |  | `neighbours` alone |
| `far-future` | 550 | 749 | 2.0 | 146 |  |  |  |
| `header-flooder` | 560 | 788 | 2.2 | 218 |  |  |  |
| `runaway` | 564 | 620 | 2.5 | 427 |  |  |  |

What costs most is false routes from several nodes at once, and the first block that a bad first hop spoils: the
producer gets no pieces, so it learns only from what fails to spread. With four hostile nodes in the producer's
city, among 40, that block took 1,040 to 1,520 ms over eight seeds. [journal/trust.md](trust.md) has the history.
The two breaches of the 12-neighbour limit came from replacing an idle neighbour while a spoilt block was still
being tried. That now waits, and both runs hold: `trapdoor-forger` at 566 / 692 ms, `framer` at 768 / 1,111.
A `poisoner` has nothing to poison in
these runs: `scenarios/poisoned-catch-up.toml` gives it something.

Every kind but `half-burden` has also run alone on real processes, on one busy machine, with 10 nodes and four
blocks of 1.4 MB. `right-bytes`, `once`, `clean` and `fair` held in every run, each kind of polluter was cut off,
and no honest node used more than 20 MiB of memory. Those runs say nothing about times.

## A fifth and a third of the nodes

Far beyond the promised 2 %: 300 simulated nodes at the target load, with one kind of hostile relay placed at random. `on-time` held in every run.
With no attack the p50 was 561 ms and the p99 606. Each figure is one run, at `900367b`:

```sh
rhizome sim --nodes 300 --blocks 5 --seed 11 --hollow --hostile 0.2 --hostile-kinds dialler
```

| Kind | 20 %: p50 | p99 | 33 %: p50 | p99 | Broken |
|---|--:|--:|--:|--:|---|
| `age-liar` | 560 | 605 | 564 | 624 |  |
| `burden` | 580 | 621 | 593 | 646 |  |
| `canceller` | 665 | 849 | 759 | 1,021 |  |
| `dialler` | 586 | 754 | 595 | 932 |  |
| `far-liar` | 706 | 748 | 876 | 960 | `polite` at 33 % |
| `flapper` | 615 | 695 | 679 | 771 |  |
| `flooder` | 590 | 653 | 621 | 699 |  |
| `forger` | 618 | 747 | 632 | 753 |  |
| `glutton` | 639 | 747 | 688 | 894 | twelve peers at 20 %, since fixed |
| `half-burden` | 756 | 932 | 800 | 965 |  |
| `last-polluter` | 649 | 746 | 751 | 855 |  |
| `loss-liar` | 640 | 725 | 714 | 820 |  |
| `lure` | 645 | 749 | 680 | 805 |  |
| `misbinder` | 684 | 956 | 806 | 1,096 | `polite` at both |
| `pesterer` | 739 | 975 | 806 | 1,312 |  |
| `poisoner` | 564 | 612 | 564 | 608 |  |
| `polluter` | 670 | 849 | 796 | 949 |  |
| `queue-liar` | 636 | 757 | 728 | 940 |  |
| `rank-liar` | 564 | 611 | 580 | 821 |  |
| `rare-polluter` | 627 | 702 | 701 | 855 |  |
| `replayer` | 572 | 633 | 589 | 679 |  |
| `sinkhole` | 639 | 834 | 844 | 1,012 |  |
| `slow` | 665 | 753 | 761 | 933 |  |
| `spoofer` | 558 | 599 | 563 | 614 |  |
| `surplus-polluter` | 636 | 757 | 711 | 836 |  |
| `swallower` | 645 | 746 | 754 | 914 |  |
| `teaser` | 658 | 801 | 737 | 911 |  |
| `turncoat` | 623 | 857 | 656 | 1,053 |  |
| `undercutter` | 611 | 688 | 639 | 719 |  |
| `unmixable` | 579 | 628 | 595 | 670 |  |
| `useless` | 664 | 821 | 773 | 1,131 |  |
| `withholder` | 664 | 743 | 746 | 922 |  |

## The cheapest half of the seats

With Solana's stakes those have 6 % of the stake, and [win little](../docs/security.md#seats-and-stake). The load is 4 MiB every 200 ms on wide lines.
Every honest node got every block. [The benchmarks](benchmarks-0.6.md#fast-chains) have the long runs. Each figure here is the p99 of one simulated run, in ms:

```sh
rhizome sim scenarios/profiles/cheap-half.toml --hollow --seed 6 --blocks 10 --hostile-kinds dialler
```

| Kind | Nodes | Blocks | Seed | Two thirds of the stake | All honest nodes |
|---|--:|--:|--:|--:|--:|
| `withholder` | 300 | 10 | 6 | 227 | 253 |
| `dialler` | 100 | 10 | 6 | 234 | 300 |
| `sinkhole` | 100 | 10 | 6 | 300 | 408 |
| `turncoat,glutton,polluter,slow,burden` | 100 | 10 | 6 | 288 | 318 |

## Without the check

`rhizome sim --nodes 300 --blocks 3 --hostile 0.02 --hostile-kinds polluter --unchecked` runs the same mesh with
a suite of the lab's in which every piece passes. Six polluters are placed at random, and 879 deliveries are owed.

| Seed | Late, with the check | p99, ms | Late, without | Of those, never |
|---|--:|--:|--:|--:|
| 1 | 0 | 777 | 624 | 99 |
| 2 | 0 | 689 | 731 | 315 |
| 3 | 0 | 828 | 541 | 41 |

Without it (at `efffe3a`), 72 % of deliveries miss the 1.5 s. One bad piece spoils its generation at every node downstream, and
nobody can tell who sent it. The block's hash still stops a wrong delivery, so nodes throw the block away and
fetch it again until they are lucky. At `3c6a84d`, over four seeds, it was 59 %, and 48.5 % of the first block. At `7b346cf` it is over half of the first block again. "Never" is by the end of the run, 16 s after the last block.

## What is not defended

- **Producers trust each other if the roster says `positions = "trusted"`,** or if a height belongs to several. A sole producer is trusted by default.
  Over a third of the producers together can erase a node that has no host, and so can a bad lot among more than 127. See
  [what is trusted](../docs/guarantees.md#what-is-trusted).
- **A hostile producer's blocks take their places in the window,** one for each of its turns, as anybody's do. With sparse heights it can also fill the
  places of blocks that are not entered. An honest block may then wait until its height is named, if its producer has used up its share.
- **Heights that a hostile producer has used are gone.** No height is delivered twice. So if a new roster deals heights to others
  that it had published early, up to a horizon ahead, these must skip them.
- **Diallers get a little more than their share.** Their claims of need win two slots at any node, and they hold those until two blocks
  have shown them up. At 33 % that left one node late in one of eight runs. See [journal/matching.md](matching.md).
- **Two false first hops can vouch for each other,** and the producer then keeps [its reserve](reserve.md) of parity generations. What they
  hold back is sent again and pulled, which takes 100 to 300 ms longer.
- **False first hops cost one block.** A producer links with only 64 members, so at 2 % one producer in a hundred has
  five or more hostile ones among them. If they all move next door, its first block takes about 1.5 s and may
  miss the deadline. See [journal/eclipse.md](eclipse.md).
- **A hostile hub can spoil the trees that others borrow.** The blocks of producers that nobody expected must then be pulled. The lab
  does not play this yet. See [journal/rotation.md](rotation.md).
- **An answer or a receipt is a witness's word.** If more [witnesses](../docs/guarantees.md#confirmed-blocks) lie than the quorums allow for, a producer that has lost its disk can confirm a height again.
  Under five members that is any one. If over a third keep silent, they can keep a restarted producer from signing, and any from confirming.
- **A node that says it is recovering is served as a thirteenth peer,** once the block is 4 s old. Nobody can check that it was away or is stuck.
  A peer whose link dies, or that is cut off, counts as a fault too, and frees its place among the twelve.
- **With a window or a horizon far above the default, 188 producers together can push a block out of memory,** if each announces a dud that is as near
  to the position while that block arrives. The node fetches it again.
- **Lots can be drawn again.** A newcomer's lots depend on a `salt` that is drawn after its key is final, so each try costs it a seat for an epoch.
  Where leaving and joining are free, many seats can still gather good lots at one victim over many epochs. An entry that is pasted into a roster file, without `rhizome roster admit`, can have a ground key.
- **A glutton or a flooder that is replaced finds other neighbours,** until it has used up its pool. A flooder that sends about as much that is
  useful is never replaced.
- **A full downlink is full.** Junk is dropped cheaply, but only after it has used the wire. Several attackers who aim at one node break `polite` there.
