# B62, PB2 and GD4. Clients send the token to programs that are not its node

**Status:** fixed in the commands and the Python client. **Found by:** the project itself (B62), the outside tester of other projects' faults (PB2) and the outside tester of the guards (GD4).

**How it showed.** A program copied a 401, took the port while the node was down, got the token and later published. With the node's settings, both clients also sent it to any address that they were given.

**Cause.** The proof never changed, and a token from the settings or a flag needed none.

**Fix.** A challenge before each request that may need the token: see [the decision](../api-token.md#proof-before-the-token). The lab's recorder still sends the token without one.

**Test.** `a_program_that_takes_a_stopped_nodes_port_and_repeats_its_answers_gets_no_token`, `a_program_that_relays_to_the_node_gets_no_token_unless_the_user_vouches_for_it` and `a_proof_holds_only_for_its_own_connection` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** One more round trip for such a request, and through a proxy one more connection. A block is no longer uploaded twice. A tunnel at the node's own port must be named by a URL.
