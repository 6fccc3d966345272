# L2. A stranger silences a node with forged initiations

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** 25 Mbit/s of initiations from unused addresses of the producer's subnet ended all its links every 3 s.

**Cause.** The kernel holds a datagram for an absent host for 3 s, and charges it to the socket. Replies to unproven sources shared the links' send buffer, and their queue in the endpoint.

**Fix.** Echoes, responses and cookies are dropped while half of either is in use.

**Test.** `only_a_links_packets_go_into_a_send_buffer_that_is_half_full` in `crates/rhizome-transport/src/runtime/socket.rs`, and `replies_leave_room_for_a_links_packets` in `crates/rhizome-link/src/endpoint/outbox.rs`. Real processes: `audit/links.py mute`, 3 of 3, with no block late and no link lost.

**Cost.** One `poll` for each reply. During such a flood honest callers lose replies too, so new links to the node are slower. Its own dials are not.
Measured with real processes: while each of its two sentries got 20,000 initiations and 5,000 probes a second from unused addresses of their subnet, a restarted hidden producer
had its first link after 1.1 to 13.6 s, and in 4 of 8 restarts after more than 7 s. With the same flood from a live address it took 0.1 s, 4 times of 4.

**Still open.** So a stranger can keep a restarted hidden member from its sentries for longer than the 6 s after which it should be on time. Links that are up do not suffer.
Drop packets that claim unused addresses of the sentries' own subnet at its edge. A fix must exempt a few replies to pins that show their pass from the guard's budgets, from the endpoint's queue
and from the socket's rule, which knows a reply only by its bytes. None was tried. `a_flood_of_initiations_leaves_an_answer_for_a_pin_that_shows_its_pass` in `crates/rhizome-link/tests/link/attacks.rs`
shows the first of the three, and is expected to fail.
