# O14. A change of key draws a warning about the position, and an upgrade that needs one draws none

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** On real processes, the guide's change of a producer's key made every node say DEGRADED. And two producers without a position stopped after an upgrade from 0.2.0, although `config check` had not warned.

**Cause.** `status` counted the roster's entries, whatever their terms. `config check` did not look.

**Fix.** Both ask `Roster::without_position`, which goes by whether terms overlap. `config check` cannot see the hosts, so it warns unless the roster has `positions` or a clock.

**Test.** `keys_whose_terms_follow_each_other_*` and `config_check_warns_of_producers_*` in `crates/rhizome/tests/processes/consensus.rs`.

**Cost.** Terms that overlapped long ago count until the retired entry is deleted. A chain that leaps over a horizon into a third key's term needs a position, and no longer draws this warning.
