# A `Transport` forgets its cut-offs at a restart

**Status:** fixed. **Found by:** a developer.

**How it showed.** The documents admitted it. A polluter got another 20 bad pieces examined after each restart, against `cut-off`.

**Cause.** The usual host kept them only in memory.

**Fix.** It keeps them in `TransportConfig::cut_off_file`, which a thread of its own replaces and syncs when they change, and tries again if that fails. The
default is a file in the user's state directory, so that no setting can be forgotten. A file that cannot be read stops the start.

**Test.** `a_cut_off_holds_across_restarts_until_it_is_lifted` in `crates/rhizome-transport/tests/transport.rs`, in one process with real sockets, 3 runs of 3.
The cut-off is reported to the host by the test, and not by a polluter.

**Cost.** Disk: a transport now writes a small file, after its first cut-off. API: one more setting and one more `StartError`. As at a node, a crash before the
sync loses the newest cut-off.
