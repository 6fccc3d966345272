# TK4. A node that shares the token vouches for a relay

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** A program on a stopped node's port passed the challenge to a second node with the same `api_token_file`. Given `HOST:PORT` and the token's file, both clients sent it the token.

**Cause.** They took a relay for a tunnel if its port differed from that of whichever node answered.

**Fix.** `HOST:PORT` needs a proof that names both ends of the client's own connection. Only a URL vouches for a relay. At an `http://` URL such a program cannot be told from a proxy, and the manual says so.

**Test.** `a_node_that_shares_the_token_does_not_vouch_for_a_stopped_nodes_port` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** Every tunnel and NAT must be named by a URL. The refusal says so.
