# I3. After an outage, new messages are given up long before their 10 s

**Status:** fixed. **Found by:** the outside tester of clients, on real processes.

**How it showed.** At 20 % loss and four fifths of both rations, a peer's line was out for 6 s. Of 416 messages that got 202 after the heal, 10 to 34 never arrived.

**Cause.** The backlog outgrew the receiver's burst of 2 MiB. The receiver dropped parts and went on answering, so the sender did not think it silent, and spent each message's parts at full speed.

**Fix.** The sender begins messages to a member no faster than that member takes them. And a message's last 40 parts are spaced out whenever no receipt speaks of that message, and not only while the member is silent.
The second alone still lost 4 of 785 in the test, since new messages won the receiver's ration from old ones.

**Test.** `votes_that_follow_an_outage_arrive_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** A backlog of over 1 MiB drains at 512 KiB a second.
