# O12. The Python client saves an empty file for an answer that is cut within its headers

**Status:** fixed. **Found by:** a tester of the operator's tools and the clients.

**How it showed.** Behind a proxy that ended an answer early, `follow` saved 0 bytes and never asked again. Real processes, 4 cuts of 4.

**Cause.** Without a length, the end of the connection passed for the end of the body.

**Fix.** No block is empty, so it asks again.

**Test.** `the_python_client_asks_again_for_a_block_whose_answer_is_cut_*` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** None.
