# B104. A message that is sent just after its addressee's restart can be lost

**Status:** open. **Found by:** the project, in 9 of 94,530 messages of an audit.

**How it showed.** A message got 202 within a round trip after its addressee's new process had started, and never arrived.

**Cause.** The message leaves under the old process's ticket. The new process says how old it is, and the sender repeats only what it first sent within that time. The answer's own time on the way counts against the message.

**Why no rule of the two ends can mend it.** Take two runs. In one the old process ends before the message is sent, the part takes no time, and the welcome takes a round trip.
In the other the old process delivers the message and dies before its receipt leaves. A copy of the part reaches the new process a round trip later, and the welcome takes no time.
The sender and the new process see the same packets at the same readings of their own clocks. So a repeat that saves the first message delivers the second twice.

| What would tell them apart | Why it was not built |
|---|---|
| A record on disk | It takes a sync before each delivery, and an old disk would still deliver twice. |
| Clocks of the day that agree | A step of either clock would deliver twice. |
| Delivering only after the sender has answered the receipt | Every message would take three trips in place of one, and the last trip has the same doubt. |

A host must repeat what matters after a restart anyway, since a message that the old process took may have died with it unread.

The rule also trusts the sender's clock to run. If a hypervisor stops that clock while the addressee restarts, a message whose receipt was lost can come twice. That is from reading.

**Test.** `a_vote_that_is_sent_just_after_its_addressees_restart_arrives` in `crates/rhizome-multicast/src/messages/votes/tests/mod.rs` is expected to fail. The audit's `votes_arrive` does not excuse such a loss.
The simulator's `votes_reach_hidden_members_and_none_comes_twice_while_nodes_restart` lost one vote on `1bf07e70`, where a fix that was later undone had changed the draws. That may be this bug, and was not traced.

**Cost.** None.
