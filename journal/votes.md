# Votes as repeated datagrams, and validators that change

**A vote goes straight to each member from the node's own port, in as many datagrams as the loss calls for, and is repaired until it is confirmed.
A node outside the validator set is a follower, whose pins now change while it runs.** This supersedes the restarts of [pins](pins.md), and the
votes by TCP of [embedding](embedding.md). The limit of 512 members [now binds only votes to all](given-leaders.md).

## Votes on a second port

At 30 % loss the simplex example finalised 9 to 15 blocks of 8 MiB in 70 s, and only 28 to 39 of 1 KiB. So the blocks were not the limit. Over TCP a lost vote
waits for a timeout and holds up those behind it, and the connections themselves can take most of a minute to come up.

| Option | Why not |
|---|---|
| Flood votes through the mesh | Every vote would cross every link. Argued, not built. |
| A frame on the mesh's own links | A vote must reach any member, and a node has twelve links. |
| Acknowledge and resend | Each loss costs a round trip, which at 30 % is what we are trying to avoid. Argued, not built. |
| A fixed number of copies | Four are too few at 50 %, and three too many on a clean path. |
| **Copies by the measured loss, on links of their own** | Chosen. `rhizome-link` already authenticates and measures loss, from its keepalives alone if need be. |

The copies aim at one message in a thousand lost. In virtual time, 5,000 messages took 1.04, 2.98, 6.02 and 10.27 copies each at 0, 5, 30 and 50 % loss,
and 0, 1, 3 and 4 were lost. The gaps between copies grow by 10 ms each, so the second comes soon and the sixth outlasts a burst of 150 ms.
Seven validators on one machine, at 30 % loss and 150 ms round trips, then finalised 8 MiB every 0.74 s. With votes by TCP it was 1.7 to 2.2 s in
three runs, with a wait of 12 s in each and a start of 21 to 42 s. [The example's page](../integrations/simplex/README.md#against-the-engines-own-network) has the chain's figures.

The price is a second UDP port, a link for each peer, and traffic that the mesh's pacer does not see.

## Votes on the node's port

A trial with a real engine showed what that price was. A commit with three votes did not fit in 1,174 bytes, so a restarted validator never caught up. A chain over HTTP
had no votes at all, and a hidden validator could not use them. [The manual](../docs/embedding.md#votes-and-other-messages) has the design and its figures. Every option but the chosen ones was argued, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| The carrier | The direct datagrams of polls, so keys, lines and names are shared. It costs 89 bytes a datagram, and forward secrecy. | A link for each member: 2,000 keepalives a second among 200, and none for a hidden member. |
| At most once | A ticket from the receiver, which costs the first vote a round trip. | The time of day, as for polls: a restarted receiver takes replays unless clocks agree. A record on disk: a sync before each delivery, and a transport has no disk. |
| A receiver has restarted | Its welcome gives its age, and what was first sent since then goes again. | Sending all again delivers some twice. Sending none loses the answer to a restarted validator's first question. |
| Loss | Parts for 99.7 %, then repair by receipts. | Copies alone lose one vote in a thousand, and cannot see a dead way. Four copies at 30 % leave 0.8 % late, too near the 1 % allowed. |
| The code | `reed-solomon-simd`, which the codec already uses. | The blocks' own code pays for commitments, which a sealed datagram does not need. |
| Finding sentries | Welcomes name their senders' neighbours. | In the roster: one more thing to keep true. Announced by the hidden member: a node that sends no vote would pay. |
| The committee | 512. All-to-all votes then take about a fifth of a simulated core, and unfinished votes at most 66 MiB. | More would need aggregation, which is the engine's business. |

A simulated run of 200 nodes without votes had the same hash before and after. With votes the blocks' p99 rose by 3.2 % and 1.7 % on two seeds, about the votes' 2.7 % of the uplink.
Among 12 real nodes four alternated pairs gave +20 %, -9 %, +5 % and +3 % on a machine with a load of 80 to 160, which settles nothing. Thirty real nodes with 8 MiB were too many for 8 cores, with votes or without.

What went wrong on the way:

- A bound on each vote's parts keeps a lying receiver from drawing more. A new ticket reset the count, so a receiver could draw without end. The fuzz target's corpus has that input.
- The same bound lost 2 of 6,444 votes while sentries restarted. Through a relay the loss is 51 %, and a few rounds into the silence used up all parts of a vote that had 10 s to live.
  Spacing the last 40 parts still lost 1, because they were then slow on a way that worked, and the sender died first. They are now spaced only during silence, and a search tries four ways at once. Six seeds then lost none.
- A sentry that passed on hellos and dropped parts would have won every search. A way that has just failed now waits 0.7 s behind the others.
- A vote sent within a round trip after its addressee's restart can be lost, 3 of 37,276 in a checker's run. The sender cannot tell it from one that the old process took.

`rhizome-messages` stays, for peers outside a roster: the simplex example's followers ask for certificates by it, at a quota of 2,000 a second. It shares the rule for
copies (`datagrams_for`), but not the sessions, because its links have their own. It can go once a follower may exchange messages with its pins.

## Validators that change

Following needed nothing new but pins that change, since [a block comes by hash](by-hash.md) whoever signed it. The roster and the pins change in one step,
because a node that leaves needs its pins first, one that joins needs its roster first, and a reload should take both or neither.

A stranger's entry could hurt others in three ways. It failed the whole roster, so `Roster::sift` now drops it, and a dropped entry claims no key or address.
It could copy the link key of somebody's follower, and that node's pin was then refused, so a pin is now compared only with the entry of its own key.
And a pinned member's wrong link key would have failed every later roster, so only new pins are compared at all. Entries still do not prove that they own
their link keys. That needs a signature by an X25519 key and a new field, and without it a copier can only make a newcomer choose another key.

The example's first follower fetched a certified block, then its parent, and so on, one at a time. At 30 % loss it executed 21 blocks while the chain made 50.
It now begins each fetch as the certificate comes, and executed 48 of 50. A sync from genesis is still one block at a time, so
at that loss and size it is slower than a chain that runs flat out. A real chain would ask for a range of names.
