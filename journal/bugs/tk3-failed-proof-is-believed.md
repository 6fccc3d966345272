# TK3. A listener whose proof has failed is still believed

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** A program on a stopped node's port gave a wrong proof, and then a 201 with the body's hash. Both clients exited with 0, and nothing was signed.

**Cause.** After a bad proof the clients only withheld the token, and counted on a 401.

**Fix.** A client that has a token makes no request unless that is proved. An empty proof and a refused challenge count as wrong ones. A listener could also name a token file of its own and prove that, so such a file counts as no proof. `client.py` reads a token's file for each request, so that a follower outlasts its node's new token. A client with no token [asks for a proof of the key](tk3b-client-without-a-token-believes-a-stranger.md).

**Test.** `a_listener_whose_proof_is_wrong_empty_or_refused_gets_no_request` and `a_listener_cannot_put_its_own_token_in_the_place_of_the_clients` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** A client with a wrong or needless token fails even for a read, and so does one with a token at a node of 0.4.0.
