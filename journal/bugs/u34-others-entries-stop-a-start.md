# U34. Another member's entry still keeps a node from starting

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** As in [U17](u17-bad-entry-stops-a-start.md), a running node took a roster and could not start again. (a) With `publish_quorum = 2`, one of its two sentries left. (b) It shared a host and a port number with other nodes, and any member wrote a host name as its address.

**Cause.** (a) Only the start bounded the quorum by the possible neighbours. (b) The default of `listen` fell to `[::]`, which was taken.

**Fix.** (a) That rule is gone: the mesh never waits for more than it can have. (b) A node keeps to its own address if another member has the same port on another address of its host.

**Test.** `a_member_that_leaves_does_not_keep_a_node_with_a_quorum_from_starting` and `nodes_that_share_a_host_and_a_port_start_whatever_address_another_member_has` in `crates/rhizome-transport/tests/transport.rs`. Both of the tester's cases held on real processes, in one run each.

**Cost.** A `publish_quorum` that is too high for the roster is no error. Nodes that share a port reach no member of the other IP version, and warn of that. Nodes of different rosters that share a port must still set `listen`.
