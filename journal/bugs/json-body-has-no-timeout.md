# A request whose JSON body stalls keeps its connection for ever

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** `PUT /v1/position` with one byte of its body had no answer after 70 s, and held one of the 512 connections. Real processes.

**Cause.** Only a request's headers and a block's upload had a deadline.

**Fix.** The five routes that read JSON answer 408 `upload_timeout` after 30 s, and close the connection.

**Test.** `a_request_whose_json_body_stalls_is_refused` in `crates/rhizome/tests/processes/api.rs`.

**Cost.** Those routes have one more status.
