# PB5. When members die, repeats of small messages take most of the uplink

**Status:** fixed. **Found by:** the outside tester of other projects' faults, on real processes.

**How it showed.** A member with an uplink of 200 Mbit/s sent 24 Mbit/s of messages. Four of 13 members were killed, and its messages then took 158 to 181.

**Cause.** The share was charged for each message's first round alone. A silent member draws about 25 copies, and one that lies in its receipts 65.

**Fix.** Parts beyond that charge go in lanes of their own, which wait for room in the share (`votes/share.rs`). The same run now peaks at 102.
They keep a sixteenth of a share that is full, or no repair would be made. They do not count against new messages, or one liar could have every message refused.

**Test.** `repeats_to_members_that_have_died_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** A repair waits up to 250 ms after a burst. Simulated at 30 % loss on two seeds, with the fixes of I3 and LD15, the p99 beyond the path's delay went from 40 and 94 ms to 41 and 208 for messages of 64 KiB.
For small ones it stayed at about 50. A message's first round is not paced, so a large one to hundreds of members still goes ahead of blocks at the uplink's full rate.
