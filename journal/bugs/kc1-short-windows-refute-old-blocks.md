# KC1. Among unequal windows, disks that are replaced in turn lose blocks

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Two of four witnesses kept 1,000 blocks, and two 128. The long disks were replaced by the manual, and 434 of 600 confirmed blocks were gone.

**Cause.** A source that had pruned a height counted as lacking its block.

**Fix.** It has no say there. A witness whose window has room also waits for the names of every source in reach, each time that it renews them. The first version waited only once, and a second tester lost 845 of 2,000 blocks (KD1).

**Test.** `witnesses_with_short_windows_do_not_show_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** Nobody can refute a liar at such heights, so it can keep a witness with a longer window out of office for 45 s after the last such block has come.
