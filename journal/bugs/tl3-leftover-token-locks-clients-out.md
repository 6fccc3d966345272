# TL3. A leftover token locks the clients out of an open node

**Status:** fixed. **Found by:** a second tester of the fixes to the clients.

**How it showed.** With `RHIZOME_API_OPEN`, `RHIZOME_CONFIG` and an old `api-token`, the commands and `client.py` failed with `unauthorized`.

**Cause.** The clients read `api_open` only from the settings, and so wanted a proof of the old token.

**Fix.** Both read the variable too. It beats the settings, as it does for the node.

**Test.** `a_leftover_token_keeps_no_client_from_a_node_that_the_variable_has_opened` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** A client with that variable takes no token from the data directory, and so asks for no proof of it.
