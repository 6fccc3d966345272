# A client that half-closes its connection gets no answer

**Status:** fixed. **Found by:** a tester.

**How it showed.** A client closed its sending side after its request. None of 20 `PUT`s got an answer, although the block was published, and 16 of 20 calls for the status did. Real processes.

**Cause.** The HTTP server took the end of its input for the client's departure, and dropped the request. RFC 9112, section 9.6, says that it does not mean that.

**Fix.** The server goes on with the request. Only a stream still ends there, or readers that have left would keep their places among the 512 connections for up to 30 s.
A tester showed that abandoned `PUT`s then took all 512. So while under 64 are free, a new connection ends all that are half-closed.

**Test.** `a_client_that_closes_its_sending_side_gets_its_answer_and_a_stream_ends` and `abandoned_puts_*` in `crates/rhizome/tests/processes/api.rs`.

**Cost.** A request whose client has left now runs to its own deadline. A half-closed client gets no answer while connections are scarce, nor after a `HEAD` of a stream on the same connection.
