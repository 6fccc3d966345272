# RC7. Messages between hidden members get 202 and never arrive

**Status:** partly fixed. It is fixed for members that are up to six relays apart, and open beyond that. **Found by:** the outside tester of the record of requests, on real processes.

**How it showed.** Three members were hidden, and one pinned the other two. None of 40 messages between those two arrived.

**Cause.** Only public members relayed, and only they were asked for their neighbours.

**Fix.** A hidden member relays between two of its own links, and a node that seeks a member asks its hidden neighbours too. A hidden member still sends only to its links.
That left out a member with no public pin, as a way had at most two relays. A relayed packet now names its whole way, of up to six. The sender finds that by a search over the neighbours that welcomes name.
A member's short name is a hash of its key, so that no entry can copy it.

**Test.** `a_hidden_member_relays_between_its_pins_*`, `a_member_behind_a_hidden_one_*` and `members_at_the_ends_of_two_chains_*` in `crates/rhizome-multicast/src/messages/votes/tests/mod.rs`.

**Cost.** A pin can make a hidden member relay as much as a sentry does. Any member can have its packets relayed along a chain of hidden ones, within the relays' rations, and can learn the keys in that chain.

**Still open.** Six names are all that fit beside the longest part. They join any two members that are each within three pins of a public one. Beyond that a message gets 202 and is lost, since a sender cannot tell such a member from one that is down.
`members_that_are_seven_relays_apart_reach_each_other` shows it, and is expected to fail.
