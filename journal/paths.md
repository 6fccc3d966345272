# Paths: addresses, NAT and MTU

**A link sends only to an address that a handshake or a challenge has proved, and splits its packets on a path with a small MTU.** So nodes work behind NAT,
with changing addresses and on narrow paths.

Twelve real nodes in network namespaces, with the kernel doing NAT and MTUs, showed that the link assumed too much.
A node behind a NAT that changes ports got no block. Nor did one whose address changed, an IPv6 member of a mixed
roster, or a node behind an MTU of 1,400. In the last case small packets kept the links up, so nothing warned, and its
neighbours sent it nine or ten blocks' worth for each block.

## Which address to send to

The first design [sent only to roster addresses](transport.md), so that no packet could aim a node at anybody. Its
replacement has to keep that property against a *member*, who holds valid keys and can forge its source.

| Option | Verdict |
|---|---|
| WireGuard: send to the source of the newest authentic packet | A member could point 300 Mbit/s at anyone, and keep it there with blind acknowledgements. |
| QUIC: move on a packet from elsewhere, then validate | An eavesdropper who races copies can divert a link for as long as it wins (RFC 9000, section 9.3.3). |
| Trust listed addresses, and validate only others | With host names, a member chooses what is listed. |
| **Validate every address, and move only when the path fails** | Chosen. |

It needs less than we expected. A handshake already proves that the peer received our half, so if each half goes to one
address, the handshake validates it, at no extra round trip. That is why a dial has a handshake for each address, and
why a copy of an initiation from another source is a new handshake. And the link already knew when its path was failing: it is
"in doubt" after 0.6 s. Challenges are sent only then, so a healthy link pays nothing and cannot be drawn away. The same
rule gives failover between listed addresses. The price is an outage of 0.6 s and a round trip when a NAT rebinds, where QUIC has
almost none.

Two things got weaker. Echoes, responses and cookies now go to a datagram's source, so they can be reflected, though never
amplified; a node behind a NAT cannot be answered in any other way. And a cookie no longer shows who is calling, only from
where. So listed hosts keep their own allowance of handshakes, which no flood from elsewhere can use up.

## What to do about a narrow path

A piece fills a datagram, and its size is fixed by the producer's commitments: a relay cannot recode to a smaller one.
The table gives the IP bytes sent for each piece that arrives, over those on a wide path, by arithmetic: a packet of 1,410
bytes, an MTU of 1,280, and independent loss.

| Option | No loss | 30 % loss | Verdict |
|---|--:|--:|---|
| A roster MTU of 1,280 | | | Works, but is a new network, and slows everyone: 560 / 714 ms against 496 / 655. |
| Route around narrow links | | | The mesh does that already. It cannot help a node that has no other links. |
| Let IP fragment | 1.01 | 1.45 | Routers that drop silently do not fragment, firewalls drop fragments, and anyone can forge one. |
| Two equal halves | 1.04 | 1.48 | 51 % of pieces are lost. |
| **A full fragment and a short one, which is sent twice when loss is high** | 1.04 | 1.28 | Chosen. 36 % are lost. |
| The same with three copies | | 1.34 | The third costs more than it saves. |
| Pool the short ends of eight pieces in one datagram, sent twice | 1.01 | 1.21 | Fewer packets, but losses come eight at a time, and redundancy is sized for independent ones. |

Fragments share their packet's number. So the loss that the link reports is the loss of whole pieces, and the layer above
adds the right redundancy without knowing that there are fragments.

## Finding the MTU

RFC 8899 starts small and gives up on a size after three lost probes. Neither suits us. Starting small would fragment
on every new link, and at 30 % loss each way three probes go unanswered one time in eight. So a path is presumed wide, and it
takes 16 probes, each sent only after a small packet got through, to decide that it is not. After that there is no need to
decide that any size has failed: all sizes are probed at once, and each ack raises the MTU.

- Probes that are too large would count as loss, up to 66 in a row, and the sender would add redundancy for it. So
  path packets have their own numbers, and therefore their own keys.
- Our first version took over 1.6 s to notice that a busy path had narrowed. Probes are clocked by reports, and a peer that
  gets no bulk reports only ten times a second. Now four unanswered probes ask for frequent reports.
- A simulation without payloads never fragments, because the link sees only short datagrams.

## Names

The mesh does no I/O, so the node looks names up and tells it. A member controls its own name server and can make a
look-up hang. A test found that each reload then lost another thread to that name; now one name holds at most one.
Eight such members can still delay other look-ups by the system's timeout.

## What it came to

The same twelve processes on one 8-core machine, 15 blocks of 8 MiB, one run each. All 33 cases of MTU, NAT and addresses
delivered every block within 1.5 s, before congestion control was added. Those below were run again with it, at 081289d. The
machine was short of CPU, so differences of 50 ms mean little. Times are p50 / p99 in ms.

| Case | The node concerned | The others |
|---|--:|--:|
| MTU 1,476, which needs no fragments (three runs) | 531 / 605 | 547 / 641 |
| MTU 1,280 (three runs) | 555 / 646 | 583 / 683 |
| MTU 1,400 at the producer | | 589 / 678 |
| 30 % loss | | 685 / 776 |
| 30 % loss and MTU 1,280 | 995 / 1,249 | 754 / 833 |
| 30 % loss and MTU 1,280 at the producer | | 818 / 1,067 |
| A NAT that changes ports | 558 / 616 | 574 / 666 |
| An address that changes, between two blocks | 542 / 589 | 569 / 659 |

So one narrow node in twelve cost the others about 40 ms. They relay through it, and they share its cores; we did not separate the two.
With loss, the narrow node took 790 / 969 before congestion control. We have not found why it is slower now.

The last fragments leave one system call each. Sending a run of them with one call changed nothing that we could see
(585 / 678 against 583 / 683, three runs each), so it was not kept, although the rows other than the second were measured with it.

At `04f9ed5`, 31 cases of MTU, NAT and addresses were run again on an 8-core machine, once each. Every block arrived within 1.5 s. The
p99 of a case was from 562 to 873 ms; the worst was a roster MTU of 1,280. Those with 30 % loss and an MTU of 1,280 were not among them.

Six processes were also upgraded one by one to a build that offered versions 4 and 5, and rolled back, under two blocks a
second. Each link spoke 5 exactly while both its ends did, and every node had all 46 blocks. The two versions differed only in their number.
