# Names, lines, offload and twins

**Four faults of real hosts came from one habit: the protocol trusted the host and never checked.** A name stayed right for five minutes, the kernel chose a
working source, the card sent what it took, and a key had one process. Each now has a check that costs nothing for each datagram. The simulator turns none of them on.
All figures are from real processes in network namespaces, on a loaded machine.

## Names

A name is looked up again when a probe or a direct request to its peer has had no answer for 1 s, then after 2, 4 and 8 s while that lasts.

| Other options | Why not |
|---|---|
| A shorter timer | 3,000 names every 10 s are 300 look-ups a second from each node, nearly all for peers that it never talks to. |
| Look up when a link goes down | Witnesses and polled members have no link, and the name may change later than the address. |
| Watch addresses at the socket | It needs a look-up for each datagram, and is fooled when another node takes over the address, as pods do. |

Sentries watch what they forward, since a hidden producer does not know its witnesses' addresses. The messenger had no names at all. It now shares the resolver, and the socket, in `rhizome-net`.

## Sources

Each datagram carries both ends of its route through the link layer, and a reply takes its request's.

| Other options | Why not |
|---|---|
| A table in the socket, from each peer to the address that it last used | A peer probes both lines at once, so both echoes would leave by one. A forged datagram could steer a link. |
| A socket for each address | It needs the host's list of addresses, and the shipped unit forbids netlink. |

Replies alone were the first plan, and are not enough. A node that starts while its first line is dead must dial and poll by the second, since in a large mesh nobody need dial it.
So requests try each listed address that the host has. A hidden member lists none: it gets the second line only if its pins list both and dial it.

## Offload

Each link sends a segmented test, and uses offload once that is acknowledged. A single probe of the same size is the control. [The format](../docs/protocol.md#paths) has the rules.

| Other options | Why not |
|---|---|
| A test over loopback at the start | The card is not on that path. |
| One verdict for the socket | A host can have a good card and a bad tunnel. |
| Offload until loss shows a fault | The first block pays, and congestion control takes the loss for a policer. |

A wrong guess: that the reported loss would show a card that breaks later. A whole run that is lost after a pause is an outage to the receiver, which does not count it. The test
`offload_that_breaks_under_load_is_given_up_after_the_first_lost_run` failed until the sender also compared its last run with the report's newest bulk packet.

A test has four segments. A card that loses only longer runs passes it, and needs `offload = false`.

## Twins

| Other options | Why not |
|---|---|
| Count replaced sessions | A crash loop looks the same. |
| A neighbour says that it saw one id, another and the first again | One liar could page every operator. |
| Signed times of life | A failover to a host with a slower clock would look like an overlap. |

So the proof is causal: a process names the other processes that it has heard of, under a MAC, and one that finds its own id on another's card knows that both have run at once.
Twins that never meet at a neighbour are not found, nor do they take each other's links. Neither twin stops by itself, since it cannot know which one the operator wants.

## The socket's counts

Linux counts a dropped run as one, and does not say how long it was. Turning receive offload off would make the count exact, at a cost on the packet path. The count is instead
multiplied by the mean length of the runs in the largest backlog that was read. `IP_RECVERR` makes each ICMP error fail the next call, whoever that is for, so a failed send is repeated, and over
1,000 errors a second turn the option off for 10 s. Drops in the host's queue go uncounted meanwhile.
