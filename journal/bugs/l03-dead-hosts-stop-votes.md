# L3. Dead hosts in the same subnet stop the votes to live peers

**Status:** fixed. **Found by:** outside review.

**How it showed.** With 33 peers down on a `Messenger`'s own subnet, 64 to 67 of 150 votes to a live peer arrived within 100 ms.

**Cause.** The kernel holds a probe for 3 s while ARP fails, and charges it to the socket. The buffer filled, and the one task that also reads and keeps links
up waited in `send_to`.

**Fix.** The task never waits for the socket: it tries a refused datagram again after 1 ms, and reads meanwhile. While the buffer is half full, probes wait and
addresses that are no peer's get no answer. A round of probes goes on where it stopped, so every peer has its turn. The buffer is now 4 MiB.

**Test.** `peers_whose_hosts_are_down_in_the_same_subnet_do_not_stop_messages_to_the_others` in `crates/rhizome-messages/tests/messages.rs`, with 1,000 dead
peers. Real sockets, 3 runs of 3. It needs `unshare` and `ip`, and says so if it is skipped.
In the case that first showed it, with 33 hosts down, 150 of 150 votes arrived within 100 ms in 3 runs of 3.

**Cost.** While dead peers keep the buffer half full, a peer that returns is probed later, and one that has no address may have to dial more than once. Not
measured.
