# PB5. When members die, repeats of small messages take most of the uplink

**Status:** open. **Found by:** the outside tester of other projects' faults, on real processes.

**How it showed.** A member with an uplink of 200 Mbit/s sent 24 Mbit/s of messages. Four of 13 members were killed, and its messages then took 158 to 181.

**Cause.** The share was charged for each message's first round alone. A silent member draws about 25 copies, and one that lies in its receipts 65.

**Tried, and undone.** Parts beyond that charge went in lanes of their own, which waited for room in the share and kept a sixteenth of a full one. The same run then peaked at 102.
But repairs on lossy paths starved, and [admitted messages were lost](dn2-full-share-loses-messages.md), which is worse.

**Left to try.** Charge each message by its addressee's loss, and pace only what goes to silent members. Repeats must not count against new messages to others, or one liar could have every message refused.

**Test.** `repeats_to_members_that_have_died_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs` is expected to fail.

**Meanwhile.** A member that has been silent for 2 s is sent only hellos, which ends the excess after a death.
