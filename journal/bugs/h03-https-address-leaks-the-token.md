# H3. An https:// address sends the token in the clear

**Status:** fixed. **Found by:** a tester of faults that other systems have had.

**How it showed.** `--api https://node:443` sent the token to port 80 of a host named `https`.

**Cause.** The client put `http://` before whatever it was given.

**Fix.** `Address` parses with the `http` crate, and the Python client with `urlsplit`. Both refuse other schemes, users, queries and bad ports, and speak TLS with checked certificates. The recorder takes only socket addresses from settings.

**Test.** `an_address_means_what_it_says_or_is_refused`, and `clients_speak_tls_*` and `the_python_client_refuses_*` in `crates/rhizome/tests/processes/proxy.rs`.

**Cost.** The binary links rustls, over the cryptography that it had. An address that is no URL must have a port.
