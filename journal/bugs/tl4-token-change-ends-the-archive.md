# TL4. Changing the token ends `client.py archive`

**Status:** fixed. **Found by:** a second tester of the fixes to the clients.

**How it showed.** A peer sought a block after the token's file was deleted and before the node was restarted. The archive exited.

**Cause.** The client took every `unauthorized` as final.

**Fix.** A client with endless patience waits that refusal out, once a token from a file has worked. The archive shows its token when it opens its stream. No token leaves without a proof, as before.

**Test.** `the_python_archive_waits_while_its_token_is_being_changed` in `crates/rhizome/tests/processes/token.rs`.

**Cost.** A client whose token is withdrawn for good says so and waits, where it used to exit.
