# R4. A returning member loses the oldest blocks that it missed

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A member was away for 121 blocks, and its downlink met the guide's condition. Four heights ended in a `gap`.

**Cause.** All of the newest 64 went before the oldest, which neighbours keep for only 32 blocks beyond the window.

**Fix.** A block that is 24 or more beyond the window goes before all other missed ones. On a downlink that is under four times as fast as the chain, so does any block beyond the window.
With the first rule alone, two of three real runs still lost blocks.

**Test.** `a_returning_member_fetches_the_oldest_blocks_before_they_are_pruned` in `crates/rhizome-lab/tests/control_plane/returning.rs`. On real processes the tester's case lost nothing in 3 of 3 runs.

**Cost.** A node that needs longer for the newest 64 than the chain takes for 24 then spends one block on the oldest for each new one. At the target load that is about ten blocks in its 60 s, by calculation. Not measured.
