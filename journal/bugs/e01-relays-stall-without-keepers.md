# E1. Relays without a host stop while too few keepers are up

**Status:** partly fixed. **Found by:** the sixth edition of the fault mixes.

**How it showed.** Simulated, with no attacker. In mix 243 one of two producers is down for 57 s, and no relay is given the position. The other producer's blocks
stop at the relays' horizon, so they are up to 26 s late and are not confirmed meanwhile. In mix 348 two of three are down. In mix 286 one of two is hostile, and the relays never go on.

**Cause.** A height is entered at such a node only once [over a third of the keepers, and at least two](../../docs/embedding.md#several-producers), have named it.

**Fix.** If most witnesses have a position, the other nodes [fetch what those hold](../witnessed.md), about 2 s late.

If most have none, no rule can cure it. To a node without a host, one honest producer that goes on alone looks just like a hostile one that signs its future turns.
Following it would bring back [the loss of the window](c05-one-producer-erases-nodes.md). Taking its blocks without pruning is a wider horizon, which only puts the stop off, and lets a hostile producer send as many turns early.

**Test.** `a_relay_without_a_host_follows_the_witnesses_*` in `crates/rhizome-lab/tests/control_plane/witnessed.rs` has the cured case.
`relays_without_a_host_go_on_while_two_of_three_producers_are_down` in `crates/rhizome-lab/tests/simulator/readiness.rs` is expected to fail. The checker has no excuse for it.
It plays mix 348. Mix 243 no longer shows the fault: a third of its members are down, so its producer is rightly [busy](a01-unconfirmed-blocks-are-pruned.md) for want of a quorum.

**Cost.** None.

**Still open.** The case in which most witnesses have no position. The nodes catch up once enough keepers are back. Give relays the position or a clock, or widen the horizon to the longest outage.

[Eleven more mixes](late-mixes-of-the-sixth-edition.md) are late at the horizon.
