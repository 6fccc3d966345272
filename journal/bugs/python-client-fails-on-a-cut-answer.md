# The Python client ends in a traceback if an answer is cut within its headers

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** `client.py publish` ended with a `JSONDecodeError`, and did not say that the block might be signed. A scripted server.

**Cause.** Python's HTTP client takes such an answer for a whole one with an empty body. Only the read of a block checked for that.

**Fix.** Every JSON answer has the same check, refusals too. So the client asks again, as after any broken connection.

**Test.** `the_python_client_publishes_again_wherever_the_answer_is_cut` in `crates/rhizome/tests/processes/python.rs` cuts a 201 and a 503 at every byte.

**Cost.** None.
