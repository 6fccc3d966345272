# TK2. `client.py --config` does not find the node's own token

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** A node in a container saw its folder at another path. The client got 401, where that of 0.4.0 published.

**Cause.** The fix for [B62](b62-token-goes-to-a-stranger.md) left only the path that the node names.

**Fix.** The client reads `api-token`, or its spare, in the settings' data directory, as the commands do.

**Test.** `settings_lead_to_the_token_of_a_node_that_sees_its_folder_at_another_path` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** None.
