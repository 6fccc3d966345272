# MC5. With one public member, replacing disks in turn loses blocks if other pins have shorter windows

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Two witnesses kept 1,000 blocks, and three other pins 128. Each witness was healthy with about 340 of 600 blocks, and 266 were lost.

**Cause.** [KC4](kc4-no-epoch-is-healthy-too-soon.md)'s fix counted only blocks that a third of all neighbours hold.

**Fix.** Neighbours that have pruned a height have no say in it.

**Test.** `so_it_does_if_most_of_its_pins_have_shorter_windows` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** A neighbour that falsely lists such heights keeps the status from being healthy. The node stays ready.
