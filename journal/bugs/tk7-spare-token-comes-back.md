# TK7. An old spare token comes back

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** As a lead. A node used `api-token.spare1`, went back to `api-token` after a repair, and took the old spare again at the next damage.

**Cause.** Nothing removed a spare that was out of use.

**Fix.** The node removes such spares at its start.

**Test.** `a_spare_token_that_has_been_replaced_does_not_come_back` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** None.
