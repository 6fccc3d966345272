# LD15. Large messages within the rations are lost on a long path

**Status:** fixed. **Found by:** the outside tester of the others' leads, on real processes.

**How it showed.** At a round trip of 350 ms, with no loss and 92 % of both rations, 116 to 118 of 600 messages of 65 KB got 202 and never arrived.

**Cause.** Only two such messages could await their receipts, which is under six a second. The rest queued until they expired.

**Fix.** The window is now ten such messages. A receiver's senders share a pool of 120 MiB, and each keeps room for two messages when that is full. Still only two are in their first round at once, so bursts are no faster.
All 600 then arrive, in about 0.2 s each.

We first widened only the sender's window, and presumed a message whole after its first round. At 30 % loss that the sender had yet to learn, the receiver evicted unfinished messages in a circle, and lost many.

We then gave each sender an equal part of 65 MiB, which among over 340 members was still two messages. An honest sender's message is unfinished only for a moment, so a pool serves them all.

**Test.** `the_largest_votes_keep_up_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** One hostile sender can make a node hold 650 KiB, where it was 130. By calculation all 511 together can make it hold 162 MiB, where it was 65. Over three eighths of 512 members can fill the pool, and so make others' large messages fail on lossy paths.
