# `status` says "ready and healthy" while 201s have stopped

**Status:** fixed. **Found by:** a tester who replaced validators.

**How it showed.** With too many witnesses down, every `PUT` got 503 `unconfirmed`. Blocks were still delivered, so `status` was healthy and no alert fired.

**Cause.** The status and the metrics had nothing about witnesses or confirmations.

**Fix.** Both have the epoch, the weight that is up and needed, each absent witness, whom a change waits for, and for how long blocks have been unconfirmed.
Each of those is a problem in `rhizome status`, and has an alert.

**Test.** `crates/rhizome/tests/processes/epochs.rs`, and `deploy/alerts-test.yml`.

**Cost.** One absent witness makes every node with an epoch say `DEGRADED`, and so does a change until it is in office. The exit code still goes by readiness alone.
A node notices an absence after ten requests without an answer.
