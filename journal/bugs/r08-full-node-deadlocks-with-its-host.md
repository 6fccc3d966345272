# R8. A node whose neighbours keep more blocks deadlocks with its host

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A node with the default window missed 210 or 500 blocks beside neighbours that kept 1,000. It fetched the newest 192 and waited for its host, which waited for the next block in order. That said `fetching` for the 60 s watched.

**Cause.** There was room for the host's next heights, but nothing asked for them. Of an inventory only the newest `retain_blocks` + 64 were asked for. Of a backlist few headers may wait, and random ones that had no room took those places.

**Fix.** A node also asks for the heights around its host's position: a horizon above, and a window below. While it is full, it asks a backlist for no others.
[Early heights](wide-horizon-deadlocks-with-a-host.md) were mended later.

**Test.** `a_full_node_gets_its_hosts_next_block_*` in `crates/rhizome-lab/tests/control_plane/returning.rs`. On real processes the host reached the top with no gap after 210, 500 and 600 missed blocks, in one run each.

**Cost.** None measured. While it is full, a node gets only a horizon of blocks ahead of its host at a time.
