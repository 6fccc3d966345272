# Beyond 128 twins, a member behind relays never gets the oldest blocks

**Status:** fixed. **Found by:** a tester of the fixes, before they were released.

**How it showed.** An usurper signed the leader's bytes at 150 heights while the member was away. The oldest 22 never came. A single twin also took 6 to 18 s.

**Cause.** The first cure of [RS7](rs7-refused-header-waives-the-leaders-block.md) kept 128 twins of each producer. And an inquiry first sought the bytes, which were offered only under the refused header, for its whole 5 s.

**Fix.** Each open height has room for two headers, and only further ones count against their producers. Every search for such a block names the admitted header.

**Test.** `so_it_does_at_each_of_150_heights` in `crates/rhizome-lab/tests/control_plane/twins.rs`, and a bound of 3 s in the first test there.
