# MB4. At 25 to 30 % loss, messages along chains of pins are lost

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** Two members were each three pins from a public one. All 60 messages between them got 202 and were lost. At two pins each, most of those of 65 KB were.

**Cause.** Relays passed each datagram on once, so the loss compounded: seven hops at 30 % lose 92 %. A hello and its welcome got through once in 150, and a message has only enough parts for two hops.

**Test.** `votes_of_every_size_pass_six_relays_*` in `crates/rhizome-multicast/src/messages/votes/tests/mod.rs`, which is expected to fail.
