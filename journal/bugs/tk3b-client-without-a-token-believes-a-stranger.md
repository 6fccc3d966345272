# TK3b. A client that finds no token believes a stranger on its node's port

**Status:** what is left is [an assumption](../../docs/guarantees.md#limits-of-the-design). It is fixed for a client that has the node's settings. **Found by:** a tester of the fixes to the clients.

**How it showed.** The node is down, and its `api-token` is lost or unreadable, or the client has only an address. A local program takes the port, names the node's public key and answers 201. `publish` exits with 0. This is the rest of [TK3](tk3-failed-proof-is-believed.md).

**Cause.** The only proof was made with the token. Without one, a stranger looked like a node that was started with `--api-open`.

**Fix.** `/v1/identity` also has a proof under a secret that comes from the key file. A client that has a token or that key makes no request until one of them is proved, and a client whose settings lead to neither makes no change.
That replaces three special cases: the clients' reading of `api_open`, the comparison of two token files' owners, and the look at `/v1/status` for a key.
The proof is an HMAC and no signature, because Python's standard library has no Ed25519, and the settings lead only to the secret key anyway.

**Only an address.** Such a client has been told nothing else about its node. The program on the port can be a true `rhizome run` of another network, with its own key and token, and then every byte that the client sees is what it would see if that node were meant.
The listener's user does not decide it either, since root rightly calls a service user's node, and with `api_open` any user does.

**Test.** `settings_whose_token_is_lost_*` and `neither_an_open_api_nor_an_unreadable_key_*` in `crates/rhizome/tests/processes/impostors.rs`. `an_address_alone_tells_a_node_from_a_stranger` is expected to fail.

**Cost.** With settings, a client no longer reaches an open node of 0.4.0, and a user who cannot read the key file must leave the settings out to publish at an open node.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. Any proof needs something that the client knew beforehand, and then it has more than an address.
