# U10. A sync from genesis fails for founders, and in large rosters

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** A founder whose pins had joined later never got a block. Among 3,000, a member that had not pinned the syncing node mostly ignored it.

**Cause.** To a member of the genesis roster, later members look like followers, from which nothing was taken. And a member links unpinned only with its pool, which is the defence against eclipses.

**Fix.** A member takes from a follower a block that its host has asked for by hash: at once if no member is linked, and otherwise after 2 s. The pieces are checked as any are. `Pin::likeliest` names the members at which a syncing member wins a slot by lot, so that nobody has to pin it.

**Test.** `a_founder_syncs_from_genesis_through_a_member_that_joined_later` and `a_member_of_a_large_roster_syncs_from_genesis_through_its_likeliest_pin` in `crates/rhizome-transport/tests/transport.rs`, on real sockets.

**Cost.** A hostile follower can make false offers for a search that is 2 s old, as a hostile neighbour can. Not measured.

**Still open.** A syncing member that pins just any member of a large roster gets no link, unless that member pins it in turn. Take the pins from `Pin::likeliest`. `a_member_of_a_large_roster_syncs_from_genesis_without_being_pinned` is expected to fail.

No safe fix is known, and none was built. The pinned member knows of the caller only that it has a key in the roster, as each of the 60 hostile members among 3,000 has. A claim to be syncing cannot be checked.
So whatever it gives this caller, it gives all of those:

- A neighbour's slot undoes the pool. About 5 hostile members can reach a node now, and then all 60 could, for 12 slots. [Sixteen](../eclipse.md) have left a node without any block.
- A guest's slot is held by hostile members, unless there are over 60. If guests take turns, the caller gets a 61st of the time, and every node serves a hostile thirteenth peer for good.
- A referral to the members of the caller's pool is safe. It gives no link with the pinned member either, but only what `Pin::likeliest` gives, and needs a new datagram.
