# TK3b. A client that finds no token believes a stranger on its node's port

**Status:** open. **Found by:** a tester of the fixes to the clients.

**How it showed.** The node is down, and its `api-token` is lost or unreadable, or the client has only an address. A local program takes the port, names the node's public key and answers 201. `publish` exits with 0. This is the rest of [TK3](tk3-failed-proof-is-believed.md).

**Cause.** The proof is made with the token. Without one, a stranger looks like a node that was started with `--api-open`.

**Fix.** None yet. With `--config`, a proof under the node's key would do. A client with only an address has nothing to check.

**Test.** `settings_whose_token_is_lost_still_tell_their_node_from_a_stranger` in `crates/rhizome/tests/processes/impostors.rs`. It is expected to fail.

**Cost.** None.
