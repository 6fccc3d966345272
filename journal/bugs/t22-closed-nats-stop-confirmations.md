# T22. A producer behind a closed NAT confirms nothing if a third of its witnesses are behind one too

**Status:** partly fixed. **Found by:** a tester of the promises.

**How it showed.** Twelve members were up, five of them behind NATs with no forwarded port. Every block reached all twelve, and every `PUT` got 503 `unconfirmed`. Real processes, 4 puts of 4. 0.2.0 gave 201.

**Cause.** It is a cost of [the witnesses](../../docs/guarantees.md#confirmed-blocks): receipts go straight to the producer, and two closed NATs cannot reach each other. Polls have the same fault.

**Fix.** Once a public node has asked a member for 1.5 s with no reply, it gives each further request to a neighbour too, as a hidden producer does. Neighbours take turns.
One that has a link with the member sends the request to that link's address, and hands the reply back. It can neither read nor forge them, and no quorum has changed.
It forwards 128 a second for each neighbour, to no hidden member and to no other address. Only a reply to a request that went straight ends the detour, so no neighbour can end it.

The first attempt counted 16 unanswered requests instead. Those add up in a sound mesh too, since a quorum does not wait for everyone. It moved one simulated test onto a bad run:
a block took 2.6 s after its producer's restart, where 23 other seeds took under 2 s. Why that run was slow is not known.

Punching was not tried. A NAT that picks a new port for each destination defeats it, and the audit's does.

**Test.** `a_producer_behind_a_closed_nat_confirms_*` and `members_behind_closed_nats_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`, and three in `crates/rhizome-multicast/src/messages.rs`.
On real processes the audit's `walled` had 56 blocks of 56 confirmed, and 0 of 4 before, in one run each. `nats` held too.

**Cost.** A node that lacks its quorum for 1.5 s sends each request to a silent member twice, until that member answers. The first wait that needs a detour takes those 1.5 s. No format has changed.

**Still open.** A member that has no neighbour in common with the asker stays out of reach. That gets likelier as a mesh grows. Simulated, a producer confirms with 14 of 24 members behind closed NATs, and not with 48 of 64. Since [the epochs](../epochs.md) it does not even sign there, for it cannot reach a quorum in office.
With the operator's word it signs, and every node that has a link gets the block, but there is no 201. In that run two of the 48 had found no link after 30 s.
`a_producer_confirms_although_many_witnesses_*` and `so_it_does_once_it_has_the_word` are expected to fail. Forward the members' ports, or list `witnesses` that can be reached.
