# TL3. A leftover token locks the clients out of an open node

**Status:** fixed. **Found by:** a second tester of the fixes to the clients.

**How it showed.** With `RHIZOME_API_OPEN`, `RHIZOME_CONFIG` and an old `api-token`, the commands and `client.py` failed with `unauthorized`.

**Cause.** The clients read `api_open` only from the settings, and so wanted a proof of the old token.

**Fix.** At first both read the variable too. A client with that variable then asked for no proof at all. Now neither reads `api_open`: the node [proves its key](tk3b-client-without-a-token-believes-a-stranger.md), and a token that it does not prove is left out.

**Test.** `a_leftover_token_keeps_no_client_from_a_node_that_the_variable_has_opened` and `settings_reach_a_node_that_a_flag_has_opened` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** None.
