# L2. A stranger silences a node with forged initiations

**Status:** fixed. **Found by:** outside review.

**How it showed.** 25 Mbit/s of initiations from unused addresses of the producer's subnet ended all its links every 3 s.

**Cause.** The kernel holds a datagram for an absent host for 3 s, and charges it to the socket. Replies to unproven sources shared the links' send buffer, and their queue in the endpoint.

**Fix.** Echoes, responses and cookies are dropped while half of either is in use.

**Test.** `only_a_links_packets_go_into_a_send_buffer_that_is_half_full` in `crates/rhizome-transport/src/runtime/socket.rs`, and `replies_leave_room_for_a_links_packets` in `crates/rhizome-link/src/endpoint/outbox.rs`. Real processes: `audit/links.py mute`, 3 of 3, with no block late and no link lost.

**Cost.** One `poll` for each reply. During such a flood honest callers lose replies too, so new links to the node are slower. Its own dials are not. Not measured.
