# The chain's own leaders, and votes to them

**The host's list of leaders lives beside the roster, in the table. Another producer's header is foreign, and one with no named leader waits in the gate.
A node that votes greets the coming leaders, so that a vote to one needs no ticket first.** This lifts the limit of 512 in [votes](votes.md) for messages to one member.

## The problem

A trial as a chain of 3,000 operators found three things that it could not do over HTTP. Its schedule was round robin or `"any"`: one producer took 14 heights in a row, and a judge
that stopped this put a stream's first bytes at 1.16 s in place of 0.05 s. Any message got 409 above 512 members. And one bad entry cost a whole roster, while an old roster replaced a new one with a 200.

## Where the list lives

Every option but the chosen ones was argued, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| The place | Beside the roster. To the roster alone, `"given"` reads as `"any"`. So the rules that keep two blocks from being confirmed do not rest on a list that a disk can lose. | In the roster: a copy of 3,000 entries for each list, or a lock in a value that nodes of one process share. As a judge: an ignored header stays, needs the members' word to be excused, and disputes its height. |
| A height with no name | Its header waits, in the places that each neighbour already has. A stored block stays on offer. | Calling it foreign, as `with_schedule` does: a restart without the list would disown the whole window. |
| A restart | The file `leaders`, synced before the 204. It is whole and rewritten, 40 bytes a height. | Memory alone, as for the position: a chain may name an epoch once, hours ahead. |
| The bound | 65,536 heights above the position, then a refusal. As many below it, then the oldest go. | One bound for both: a node that returns with an old list could never take a new one. |
| A key that is no member's | Taken, since the next epoch's list comes before its roster. A typing error then stays until the file is deleted. | |
| A block that the list contradicts | It is disowned, as by a roster. | Refusing the list: whoever took a height under `"any"` could veto it. |

With 30,000 heights held, a `PUT` took 20 to 40 ms on a real node of a loaded machine.

## Votes

Lifting the limit was one line, and would have left three things wrong.

- **Every vote would be a first one.** That waits for a ticket, which is two more trips and more under loss. So a node greets the next twelve leaders, if it has addressed a producer in the last minute.
  Sending the vote with the hello would need a clock of the day or a disk to keep it from arriving twice, which [votes](votes.md) has rejected.
- **A silent addressee starts a canvass of all members.** With a quarter of the leaders down, 3,000 nodes would greet 3,000 every few seconds. A canvass now takes 512 at a time, and none begins for a leader with an address.
  A leader that nobody can dial greets the members that it has not heard, shortly before its turn.
- **The room kept for each sender's unfinished votes** would have been 390 MiB among 3,000. They share a committee's 65 MiB.

All figures are simulated, at 30 % loss, on seed 1, with every node a producer and a quarter of them down. A vote has 200 bytes. Its time is what it takes beyond its one-way delay.
The simulator does not charge for the key agreement that each new pair costs.

| Run | Votes, p50 / p99 / max | Blocks, p99 |
|---|--:|--:|
| 3,000 nodes, 8 MiB every 2 s (`scenarios/profiles/leaders-and-votes.toml`), one run, all 20,250 votes arrived | 13 / 77 / 432 | 698 |
| 3,000 nodes, each sender's first vote, which no greeting precedes | 104 / 296 / 443 | |
| 300 nodes, 8 MiB every 2 s | 6 / 52 / 303 | 687 |
| 300 nodes, 256 KiB every 2 s | 0 / 45 / 285 | 308 |
| The same with fixed turns, so no greetings | 0 / 45 / 249 | 273 |
| 300 nodes, 256 KiB every 400 ms | 1 / 48 / 364 | 283 |

The first two rows of 300 greeted eight leaders. Among 300 the votes are as quick without greetings, because the canvasses for dead leaders greet everyone. That takes 1,873 datagrams a block at the median node, against 1,173.

What went wrong on the way:

- Eight leaders were greeted, at random within up to 2 s. On a chain of 400 ms that used up the lead, and the p99 was 158 ms. Twelve within 1 s gave the 48.
- Among 30 nodes with two hidden leaders the p99 was 645 ms. A way through a sentry loses 51 %, and one vote teaches its gauge nothing. A leader's relayed way now starts from that loss, and its hellos go twice. The two were not measured apart.
- The first run of 3,000 had witnesses, and published nothing: 23 of the 64 seats were among the quarter that was down. That befalls one draw in 16. The scenario now has `finality = "host"`.

## Rosters

A roster's `number` is part of its text, so it is saved, hashed and served with no further file, and a roster without one is as it was. Remembering earlier digests would need no number, but a chain may return to an earlier set.
A start does not compare the file's number with the last one in force. A roster that was put outranks the file anyway.

Sifting over HTTP does more than `Roster::sift`, since an entry may not parse. And dropping a recent leader would disown its blocks, so any leader could have had the whole roster refused.
Such a member keeps its last entry, with the stake and term that the chain now gives it. Text that is not TOML still fails, because an open bracket would swallow the entries after it.
A real node sifted 3,000 producers in 0.9 to 1.1 s, and 65,000 bad entries in 0.4 s.

Sifting reads the roster in force, so it is not quite repeatable: once a member has moved, a newcomer's claim to its old address is good. With a `number`, such a repeat is refused and changes nothing.
