# MB2. A `Transport` does not record a rival that it signs beside a known block

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A producer's only block at a height came from `publish_rival`. After a restart `publish` signed a second there, and all nodes had evidence against it.

**Cause.** The record was written on the event `Signed`, which a rival does not cause.

**Fix.** `publish_rival` has the name recorded before it signs.

**Test.** `after_a_restart_only_publish_rival_signs_*` in `crates/rhizome-transport/tests`.

**Cost.** One sync before such a rival is sent.
