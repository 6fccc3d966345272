# U8. `Messenger` loses up to two thirds of the votes on a clean path

**Status:** fixed. **Found by:** outside review.

**How it showed.** On loopback, 184 of 600 votes arrived from six senders that kept to their quotas. Testing the fix showed a second loss: of 3,000 from thirty
senders, the inbox kept 1,600.

**Cause.** The socket had its default buffer, and a clean link sends one copy. The inbox was sized for one sender, however many there were.

**Fix.** The socket asks for 4 MiB, as the mesh's does, and `bind` warns if the system grants less. The inbox holds two seconds of every peer's quota.

**Test.** `messages_within_the_quota_all_arrive_on_a_clean_path` and `the_inbox_holds_a_seconds_worth_of_every_peer` in
`crates/rhizome-messages/tests/messages.rs`. Real sockets, 3 runs of 3.

**Cost.** An inbox that nobody reads can take more memory: by calculation 70 MB among 300 peers with quotas of 100. Without the sysctl of
`deploy/60-rhizome.conf` the buffer only doubles, and a burst of about 200 votes can still overflow it.
