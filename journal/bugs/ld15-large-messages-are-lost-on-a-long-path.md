# LD15. Large messages within the rations are lost on a long path

**Status:** fixed among up to 340 members at that round trip. **Found by:** the outside tester of the others' leads, on real processes.

**How it showed.** At a round trip of 350 ms, with no loss and 92 % of both rations, 116 to 118 of 600 messages of 65 KB got 202 and never arrived.

**Cause.** Only two such messages could await their receipts, which is under six a second. The rest queued until they expired.

**Fix.** The window is now each sender's equal part of the 65 MiB that the largest committee could always make a node hold, up to ten messages. Still only two are in their first round at once, so bursts are no faster.
All 600 then arrive, in about 0.2 s each.

We first widened only the sender's window, and presumed a message whole after its first round. At 30 % loss that the sender had yet to learn, the receiver evicted unfinished messages in a circle, and lost many.

**Test.** `the_largest_votes_keep_up_with_both_rations_on_a_long_path` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** One hostile sender can make a node hold 650 KiB, where it was 130. The sum is the same. A receiver of 0.4.0 has the old window, and may evict as above.
By calculation, among over 340 members the window is still two such messages, and a sender that uses both rations to the full over that path still loses some. Its messages to all need an uplink of over 1 Gbit/s for that.
