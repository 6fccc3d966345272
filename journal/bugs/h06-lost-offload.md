# H6. A card that loses segmented sends makes blocks late

**Status:** fixed. **Found by:** outside review.

**How it showed.** Blocks took 2 to 15 s, and `status` blamed a policer.

**Cause.** Only an error from the kernel ended offload, and MTU probes are single datagrams.

**Fix.** Each link tests offload before it uses it, and again after heavy loss. `status` counts the links that do without, and `offload = false` turns it off. See [the journal](../real-hosts.md#offload).

**Test.** The three tests of offload in `crates/rhizome-link/tests/link/hosts.rs`. In the case that first showed it, blocks of 8 MiB were confirmed in 0.6 to 1.1 s (real, six blocks, on a loaded machine).

**Cost.** 6 kB on each link every 30 s, and one system call for each datagram during a test's round trip.
