# RC1. A confirmed block gets a final 409 while the quorum is away

**Status:** fixed. **Found by:** the outside tester who recorded requests under faults, on real processes.

**How it showed.** An old block was put again while two of four nodes were paused. It got 409, and afterwards 200.

**Cause.** A timeout became `TooOld` once other producers were half a window ahead.

**Fix.** [A 409 rests on what witnesses have said](../custody.md#409). Silence gives 503.

**Test.** `an_old_block_that_is_put_again_while_the_quorum_is_away_is_not_refused` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** None.
