# A follower that has lost files stays unready behind a pin with a short window

**Status:** open. **Found by:** fresh seeds of the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A follower with a window of 80 lost half of its files in a history with judges and a refounding. Its only pin kept 16 blocks. A minute after the heal it was still not ready, although two witnesses had the newer blocks. No answer was wrong.

**Cause.** It was not traced. By reading, [the cure for pins that do not deliver](pins-starve-a-follower.md) may miss heights whose headers the follower still lists.

**Fix.** None was tried. Give pins a window as long as their followers'.

**Test.** `a_follower_that_has_lost_files_behind_a_short_window_gets_ready` in `crates/rhizome-lab/tests/control_plane/roster_mixes/wide/tests.rs` plays seed 100,161, and is expected to fail.
