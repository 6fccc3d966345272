# Votes as repeated datagrams, and validators that change

**A vote is one datagram on a direct link, sent as often as that link's loss calls for. It lives in a crate beside the mesh, which gained no rule.
A node outside the validator set is a follower, whose pins now change while it runs.** This supersedes the restarts of [pins](pins.md), and the
votes by TCP of [embedding](embedding.md).

## Votes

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
