# MB4. At 25 to 30 % loss, messages along chains of pins are lost

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** Two members were each three pins from a public one. All 60 messages between them got 202 and were lost. At two pins each, most of those of 65 KB were.

**Cause.** Relays passed each datagram on once, so the loss compounded: seven hops at 30 % lose 92 %. A hello and its welcome got through once in 150, and a message has only enough parts for two hops.

**Fix.** On a way with a hidden relay, each hop gets up to four copies, by its link's loss, and the next member takes only the first. Also, each member that first names a hidden one renews the seeker's eight quick canvasses, since a canvass finds only one more member of a chain.
At 30 % loss none of 2,400 messages was lost, on five chains with two delays and 20 seeds each (simulated). On real processes none of 180 was lost at three pins each, and one of 300, of 65 KB, at two. That one was not traced.

**Tried.** Copies only at relays, on ways of over two. The search failed on the shorter ways that lead to those, and 31 of 40 runs at two pins each lost every message. With copies but no renewal at public members, 4 of 200 runs lost their first messages.

**Test.** `votes_of_every_size_pass_six_relays_*` in `crates/rhizome-multicast/src/messages/votes/tests/mod.rs`.

**Cost.** At 30 % loss such a relay sends each datagram three times, within its ration. Up to 5 % it sends no copy.
