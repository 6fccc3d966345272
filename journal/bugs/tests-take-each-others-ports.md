# A test's node cannot start now and then, because another test has its port

**Status:** fixed, in the tests. **Found by:** CI.

**How it showed.** `followers_deliver_catch_up_and_serve_each_other_and_a_stranger_gets_nothing` failed with "cannot listen on UDP 127.222.152.7:20911: Address already in use".

**Cause.** The tests of real processes share 1,000 ports and are kept apart by their loopback addresses. One gave a member two addresses, of which the first had such a port and was meant to lead nowhere.
That node listened on `[::]` with this port, so it clashed with every test that drew the same. And the address that should have been dead was its only live one.

**Fix.** A node that listens on every address takes its port from `host_port`, whose range is neither the other tests' nor the system's. That member now listens on the port of its second address.
The simplex chain's `free_address` no longer gives a port twice in one process. Three rarer clashes were found by reading, and never seen:

- The simplex chain's twin drew its dead addresses in a process of its own, so it could get those of a validator that had not started yet. They are now ports that no validator gets.
- A test of the recorders gave up a port of the system's range before the clock's server took it. It now takes one outside that range.
- `examples/transport.rs` gave up each free port before it asked for the next, so it could get one twice.

Those counters kept tests apart only within one process, and nextest gives each test its own. Now `ports::reserve` serves the command's tests, the simplex chain and one test of the transport,
which had drawn ports of 127.0.0.1 at random. It holds a marker socket for each port until its process ends, which also keeps two checkouts apart.

**Test.** The same tests, and `no_port_is_reserved_twice`. With the old layout's addresses, two real nodes gave the same error. In a trace of `bind` over all tests of real processes, every socket on `[::]` or `0.0.0.0` had a port of `host_port`.

**Cost.** None.
