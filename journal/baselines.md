# Baselines: making the others as fast as we could

A comparison with a badly set-up rival says nothing. So we gave gossipsub and Kadcast the
same links as Rhizome and then worked for their side. The numbers of every trial are in
[baselines/README.md](../baselines/README.md).

## Getting TCP through the same links

The devnet's shaper forwards UDP datagrams between loopback sockets, which cannot carry a kernel TCP
connection with its loss and acknowledgements. The kernel at hand had no netem, and netem would have
been a second link model anyway. So each node gets a network namespace with a TUN device, and a second,
small shaper feeds raw IP packets to the lab's own `Uplink` and `Downlink`. The namespaces are made with
`unshare` and never named, so there is nothing to clean up.

The shaper is expensive. A profile at 20 % loss put two thirds of its time in `write`, where the kernel
runs the receiver's TCP; it took eight cores at 30 nodes. With a compiler running beside it, 47 % of
packets were over 5 ms late, and a Kadcast setting that takes 1.7 s took 4.3 s. An error of that kind
flatters Rhizome, so every run reports lateness and load. Lateness alone was the wrong alarm: once nodes
yielded to the shaper, it was on time (1.7 ms) in that very run, while the nodes starved. The results
were taken on machines that ran nothing else.

## Gossipsub

We began with one topic, 64 KiB messages, a mesh of about five, Mplex and BBR: a p99 of 1.6 s without
loss, 2.9 s at 5 % and 7.5 s at 20 %. Four changes helped, none of them to the library. They were mostly
tried together, so the reasons below are our reading, not separate measurements.

- A producer in the mesh sends the block five times through one uplink. Dealing the block over 16 topics,
  with the producer outside the meshes, lets it send each message once or twice.
- A block waits for its slowest TCP connection. Reed-Solomon messages let a node do without that one.
- Near peers recover from a loss sooner than far ones.
- Under heavy loss one connection carries little, even with BBR. Gossipsub shares a peer's queue among all
  connections to it, so ten connections to each peer act as a wider one.

That gave 1.0 s, 1.5 s and 2.7 s, and 5.0 s at 30 %, where each block is still later than the one before.
More is not always better: at 30 %, four connections to all 29 peers (6.9 s) lost to ten connections to
mostly near ones.

One mistake of ours: we set the mesh's upper bound to D + 1, but the library prunes on reaching the bound,
not on passing it. Two early runs without gossip lost blocks for good; with D + 2 none did.

## Kadcast

As it comes, the crate sends to three peers in each bucket: 5.4 s and 4.6 times the block without any
loss, falling further behind with each block. That number is a constant, but the bucket size is read from
the environment at compile time, and a bucket of one makes a plain tree. That gave 1.7 s and 1.10 times the
block. It is a far stronger rival than we expected, above all in bytes: each node receives one copy and the
redundancy that we chose for it, knowing the loss.

The tree's limit is the uplink of its producer or first relay, which sends five or six copies. At 30 % loss those
no longer fit in the 2 s between blocks. Too little redundancy loses blocks for good (0.35 at 20 % loss
did), because nothing is ever asked for again.

## What came of it

Rhizome's p99 was the lowest at every loss rate: 0.70 to 1.05 s in all twelve runs. Without loss the lead
is small (0.8 s against gossipsub's 1.0 s); at 30 % both rivals fall behind the blocks. Short trials
flattered gossipsub there: 5.0 s over seven blocks became 8 to 14 s over ten.

We had expected to receive the fewest bytes too, and do not. The one-peer Kadcast receives 1.10 to 1.30
times the block, and Rhizome 1.18 to 1.41. A single tree that knows the loss spends almost nothing on
finding out what is missing, and carries nothing with which to check a piece.
