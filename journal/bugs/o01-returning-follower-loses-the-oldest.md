# O1. A returning follower loses the oldest blocks that it missed

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A follower that was away for 120 blocks reported a gap of seven. The same node as a member missed none.

**Cause.** Neighbours keep up to 32 more blocks while an inventory says that they are lacked, and a member dropped a follower's inventories unread.

**Fix.** A member reads its followers' inventories and backlists for that one purpose.

**Test.** `pins_keep_the_oldest_blocks_for_a_returning_follower` in `crates/rhizome-lab/tests/control_plane/returning.rs`. On real processes the tester's case lost nothing, in one run.

**Cost.** A follower can make its pin keep 32 more blocks, as a member can.
