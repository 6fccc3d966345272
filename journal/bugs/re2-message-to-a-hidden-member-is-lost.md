# RE2. Among 3,000 members, messages to a hidden member are lost after its outage

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A hidden member's line was down for 30 s. Of about 288 messages that got 202 once it was ready again, 13 to 16 never came. Among 500 members none was lost.

**Cause.** A sender finds sentries only by canvassing 512 members every 3 s. So a turn through 3,000 takes 18 s, and a message lives for 10. A canvass during the outage overwrites the sentries' lists, and no hello goes by the way that last worked.

**Fix.** None was tried. A sender could try the last way and the last known sentries first.

**Test.** `among_3000_members_a_hidden_one_gets_all_that_is_sent_after_its_outage` in `crates/rhizome-multicast/src/messages/votes/tests/limits.rs` is expected to fail.
