# O15. `publish` ignores `first_height`, one error is not JSON, and `bearer` is refused

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** On real processes, `rhizome publish FILE` tried height 1 of a chain that begins higher. `GET /v1/blocks/%ff` gave a 400 in plain text. `Authorization: bearer` got 401.

**Cause.** The client did not know the first height. The router refused the path before the route saw it. The scheme was compared byte by byte.

**Fix.** `/v1/status` has `first_height`. Each route refuses a parameter that is not UTF-8 as it does any bad one. The scheme may be in any case.

**Test.** `publish_begins_a_new_chain_at_its_first_height` in `crates/rhizome/tests/processes/commands.rs`, and `a_path_that_is_not_utf_8_*` and `the_bearer_scheme_*` in `api.rs` beside it.

**Cost.** One more field in the status.
