# MA1. `client.py follow` ends if its node loses a disk just after a delivery

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** The client had read the event of an unconfirmed block. Its node came back empty, the `GET` was a true 404, and the client exited. In one record it so missed 111 confirmed blocks.

**Cause.** It expected only `too_old` there.

**Fix.** It opens the stream again, whose cursor then shows the loss.

**Test.** `the_python_client_follows_on_when_*` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** None.
