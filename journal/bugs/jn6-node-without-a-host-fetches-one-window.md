# JN6. A node without a host fetches only one window of what it missed

**Status:** fixed. **Found by:** the authors of [the tail](../retention-by-time.md), from reading. An outside reader of 0.6.0 listed it as lost data.

**How it showed.** While too few keepers are up, a node without a host follows the witnesses. After an absence it took the newest `retain_blocks`, and none of the other young blocks.

**Cause.** Beyond its horizon, only one window of the witnesses' heights had places, and no other header there was due.

**Fix.** A height in the tail needs no position, since a window of later blocks lies above it. Its block comes if most neighbours offer it, like any other of the tail that is not entered.

**Test.** `a_node_without_a_host_fetches_its_tail_too` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** Such a node now uses as much disk for young blocks as others do.
