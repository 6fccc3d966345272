# A hostile sentry, or a producer that shares one, can crowd out a hidden producer's polls

**Status:** fixed. **Found by:** a developer, from a tester's lead.

**How it showed.** In unit tests only. Each of the first two can keep a hidden producer from confirming blocks, or from starting.

- One hidden producer's flood used up a sentry's whole ration of forwards, and pushed out the tickets of another's requests.
- Sentries take turns. The quicker one could replay its requests until the witnesses' ration for replays was used up, and the other's, which it had overtaken, counted as replays too.
- A sentry or a witness could send one reply any number of times, and each went to the producer's host.

**Cause.** The ration and the tickets were one for all hidden producers. A witness knew only the highest number that it had seen. Replies had no bound.

**Fix.** Each hidden producer has 1,024 forwards a second and its tickets to itself, and 3,072 more are shared. A witness remembers the last 64 numbers within 2 s, as IPsec does.
A producer takes one reply for each of its last 512 requests to a member.

**Test.** `a_hidden_producers_flood_leaves_another_its_forwards_and_their_replies`, `a_request_that_was_overtaken_is_not_crowded_out_by_replays` and `a_producer_takes_one_reply_for_each_request`
in `crates/rhizome-multicast/src/messages.rs`. It has no real-process case.

**Cost.** A sentry may forward 1,024 more requests a second for each further hidden producer that it pins. A node keeps up to 5 KiB for each member that it asks or answers. The wire is unchanged.
