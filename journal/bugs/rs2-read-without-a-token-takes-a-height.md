# RS2. A read without the token gets a refused block delivered, and costs the leader its height

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Every judge had refused a usurper's block. A `GET ?hash=` with no token, at the true leader's node, had it delivered there, and the leader's `PUT` got 409.

**Cause.** The API's guard went by the method, but a fetch by hash is the host's order to deliver: it passes the judge, undoes a cancel and bars the height's other blocks.

**Fix.** Each call of a search has a purpose: an order, a read or an inquiry. Without the token a request by hash, for the bytes or the proof, is a read, which gets the block and leaves the table and the gate alone. Orders go before reads.
The command and the Python client now look for the token for a read by hash. The other routes without a token were read too:

- `GET /v1/archive` made the node wait for the caller's answers, and so deny no block. It needs the token now.
- `GET /v1/headers` took the seats of the node's own streams. It does so only with the token.
- The rest change nothing that outlasts the request.

**Test.** `strangers_reads.rs` in `crates/rhizome/tests/processes/`. The tester's script passes.

**Cost.** A client that asks by hash without the token gets no `delivered` event, and an archive that sent none with its stream gets 401. The changelog has the step.
