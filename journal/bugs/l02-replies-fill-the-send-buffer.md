# L2. A stranger silences a node with forged initiations

**Status:** fixed. **Found by:** outside review.

**How it showed.** 25 Mbit/s of initiations from unused addresses of the producer's subnet ended all its links every 3 s. After the first fix, such a flood at its sentries still kept a restarted hidden producer from them for up to 13.6 s.

**Cause.** The kernel holds a datagram for an absent host for 3 s, and charges it to the socket. Replies to unproven sources shared the links' send buffer, and their queue in the endpoint.

**Fix.** Echoes, responses and cookies are *expendable*: they are dropped while half of either is in use. Each pin that shows its pass has 25 replies a second that are not, and two handshakes a second that need no cookie.

**Test.** `nothing_expendable_goes_into_a_send_buffer_that_is_half_full` in `crates/rhizome-net/src/socket.rs`, `replies_leave_room_for_a_links_packets` in `crates/rhizome-link/src/outbox.rs`, and `a_flood_of_initiations_leaves_an_answer_for_a_pin_that_shows_its_pass` and the test after it in `crates/rhizome-link/tests/link/attacks.rs`.
`crates/rhizome-mesh/tests/mesh/replies.rs` shows that the mesh passes the mark on, and gives it to direct replies. That no test did was found by a tester of the link and the store.
Real processes: `audit/links.py mute`, 3 of 3, with no block late and no link lost. `audit/links.py sentries`, twice, on a loaded machine that weakened the flood: the first link came after 0.1 to 1.1 s in 16 restarts, and without the second fix after 0.6 to 3.9 s.

**Cost.** One `poll` for each reply. During such a flood honest callers that are not pinned lose replies too, so their new links to the node are slower. Its own dials are not. An eavesdropper on a pin's link can repeat the pass, and use up that pin's allowance. API: `Transmit::is_expendable`.
