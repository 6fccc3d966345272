# RC7. Messages between hidden members get 202 and never arrive

**Status:** fixed for members that share a pin, and open beyond that. **Found by:** the outside tester of the record of requests, on real processes.

**How it showed.** Three members were hidden, and one pinned the other two. None of 40 messages between those two arrived.

**Cause.** Only public members relayed, and only they were asked for their neighbours.

**Fix.** A hidden member relays between two of its own links, and a node that seeks a member asks its hidden neighbours too. A hidden member still sends only to its links.

**Test.** `a_hidden_member_relays_between_its_pins_and_to_nobody_else` in `crates/rhizome-multicast/src/messages/votes/tests/mod.rs`.

**Cost.** A pin can make a hidden member relay as much as a sentry does.

**Still open.** A hidden member with no public pin reaches only its pins and theirs. Other messages get 202 and are lost, since a sender cannot tell such a member from one that is down.
`a_member_behind_a_hidden_one_reaches_all` shows it, and is expected to fail. It needs routes of more than two relays.
