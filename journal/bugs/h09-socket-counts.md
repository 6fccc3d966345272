# H9. The socket's metrics do not count what they say

**Status:** fixed. **Found by:** outside review.

**How it showed.** `rhizome_socket_drops_total` said 853 for 34,120 datagrams. Nothing counted a datagram that was too large, empty, withheld or dropped in the host's own queue, or a direct datagram that was thrown away.
Three other faults were beside these: under `ip_nonlocal_bind` a node took any address for its own, a link-local source lost its scope, and `status` did not name a mismatch of protocols.

**Cause.** Linux counts a joined run as one, and reports a full queue only with `IP_RECVERR`. The others were left out.

**Fix.** All are counted. Drops are [scaled by the runs that were read](../real-hosts.md#the-sockets-counts), and `rhizome_socket_dropped_runs_total` has the kernel's own figure. An address is the host's own only if the routing table says so.

**Test.** The tests in `crates/rhizome-net/src/socket.rs` and `own.rs`, `every_datagram_that_is_thrown_away_is_counted` in `crates/rhizome-multicast/src/messages.rs`, and `status_names_a_node_that_speaks_another_protocol` in
`crates/rhizome/tests/processes/hosts.rs`. In the case that first showed it, the metric said 34,120. Behind a queue of 10 kB, 6,821 refused datagrams were counted where 0.3.0 counted none (real, one run each).

**Cost.** Each ICMP error takes about three system calls.
