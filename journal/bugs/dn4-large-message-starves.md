# DN4. After an outage, a large message starves behind later, smaller ones

**Status:** fixed. **Found by:** a tester of the fixes to searches and messages, on real processes. No release had it.

**How it showed.** Messages of 1,200 bytes took 87 % of both rations, and a line was out for 6 s. One of 20 KB, sent 2 s after the heal, got 202 and never arrived.

**Cause.** The fix of [I3](i3-messages-are-given-up-after-an-outage.md) paces a backlog, and began whichever message the pace allowed first. That was always a cheap one.

**Fix.** A message begins only if it leaves enough of the pace for the oldest that has not begun. If that one waits for the window, small ones still pass it.

**Test.** `a_large_vote_gets_its_turn_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** While a backlog of over 1 MiB to a member drains, small messages to that member wait their turn too, which can take seconds.
