# Anyone can use up the API's 512 connections

**Status:** fixed. **Found by:** a developer.

**How it showed.** The documents admitted it. With 600 idle connections from a caller without the token, the token's owner and the probes got no answer.

**Cause.** The API stopped accepting at 512 connections, whoever held them.

**Fix.** It always accepts. A connection that has shown the token takes one of 512 seats, and gets 503 `busy` if none is free. Among 576 in all, a new
connection closes the oldest one without a seat, from the address that has the most. An API without a token gives a seat to any local program, and to no web
page.

**Test.** `held_connections_shut_out_neither_the_tokens_owner_nor_the_probes` in `crates/rhizome/tests/processes/api.rs`. Real processes, 3 runs of 3.

**Cost.** API: a 513th client gets 503 where it used to wait. Up to 65 more open files.
