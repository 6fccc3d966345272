# PB5. When members die, repeats of small messages take most of the uplink

**Status:** fixed. **Found by:** the outside tester of other projects' faults, on real processes.

**How it showed.** A member with an uplink of 200 Mbit/s sent 24 Mbit/s of messages. Four of 13 members were killed, and its messages then took 158 to 181.

**Cause.** The share was charged for each message's first round alone. A silent member draws about 25 copies, and one that lies in its receipts 65.

**Tried, and undone.** Parts beyond that charge went in lanes of their own, which waited for room in the share and kept a sixteenth of a full one. The same run then peaked at 102.
But repairs on lossy paths starved, and [admitted messages were lost](dn2-full-share-loses-messages.md), which is worse.

**Fix.** Every part is now charged to the share, and a share in debt refuses new messages. So repairs wait for nothing, and a message is either refused or repaired.
Only *doubtful* parts wait: repeats to a member that has been silent for a round trip, and those beyond three times a message's shards and twelve more. Each member has its own allowance for them, and all together have a sixteenth of the uplink.
That starves no live member, since its answer to a hello ends the silence. The same run now peaks at 28 (real, one run).

One allowance for all members was the other choice. It would let the dead use up the ordinary repairs of the living, and was not built.

**Test.** `repeats_to_members_that_have_died_*`, `a_member_that_answers_and_confirms_nothing_*` and `votes_that_fill_the_share_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** On lossy paths a full share admits fewer messages. A liar looks like a member behind 60 % loss, and takes as much of the share as fifteen members on clean paths.
