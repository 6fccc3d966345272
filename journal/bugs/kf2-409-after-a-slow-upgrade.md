# KF2. After an upgrade node by node, the producer refuses new heights until it restarts

**Status:** fixed. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** Four nodes of 0.4.0 with windows of 8 were upgraded 6 s apart, the producer first. New heights got 409 `too_old`, in 6 runs of 6.

An operator's tester later showed it with one second between the nodes, and that a producer counted witnesses of the other release as up (MC4).

**Cause.** Links agree on a version, but direct datagrams had none. A witness of the earlier release answered the new question in its old layout, and the producer read eight bytes of a header as that witness's floor.
Our first guess, that a witness in mid-migration names a wide span, was wrong.

**Fix.** The key of direct datagrams depends on the protocol's version.

**Test.** `a_member_that_speaks_another_version_opens_no_datagram` in `crates/rhizome-link/src/direct.rs`.

**Cost.** A release that offers two versions will have to hold two keys.
