# H8. Two processes with one key both say that they are healthy

**Status:** fixed. **Found by:** outside review.

**How it showed.** They took all links from each other every 2 s, and nothing named the cause.

**Cause.** A new session replaces the old one, as after a restart.

**Fix.** Neighbours show each process the other's card, which proves the overlap. `status`, the log and `RhizomeKeyUsedTwice` name it. See [the journal](../real-hosts.md#twins).

**Test.** `two_processes_with_one_key_are_named_and_a_restart_or_a_move_is_not` in `crates/rhizome/tests/processes/hosts.rs`, the last two tests in `crates/rhizome-link/tests/link/hosts.rs`, and a case in `deploy/alerts-test.yml`.

**Cost.** Six packets of 89 bytes each way on a new link.
