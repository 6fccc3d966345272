# U19. With a large quota, a message's later copies are refused

**Status:** fixed. **Found by:** outside review.

**How it showed.** With a quota of 5,000 and 30 % loss, 18 % of a second's worth of messages were lost, in virtual time.

**Cause.** Copies were told apart by the link's replay window of 1,984 numbers. A copy that came after that many later messages was too old to tell.

**Fix.** The exchange has a window of its own, for four seconds of the quota.

**Test.** `a_seconds_worth_of_a_large_quota_outlasts_loss` in `crates/rhizome-messages/tests/messages.rs`, in virtual time, and the test in
`crates/rhizome-messages/src/seen.rs`.

**Cost.** 16 to 32 bytes of memory for each peer and unit of quota.
