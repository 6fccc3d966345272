# U33. A hidden founder cannot sync from genesis

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A member with no address in the genesis roster, whose sentries had joined later, did not start: it "needs a `[[pin]]` of another member". [U10](u10-sync-from-genesis.md)'s fix had missed it.

**Cause.** Under an old roster its sentries look like followers, which did not count.

**Fix.** Any pin will do. The node does not take itself for alone: without a member as its neighbour it is not ready.

**Test.** `a_hidden_founder_syncs_from_genesis_through_a_sentry_that_joined_later` in `crates/rhizome-transport/tests/transport.rs`. On real processes the tester's founder got 8 blocks of 8, in one run.

**Cost.** A hidden member that pins only followers by mistake, or whose last sentry leaves the roster, is no longer refused. It is not ready.
