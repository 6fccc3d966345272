# KC3 = KA4. A backup from before a handover takes office at once

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes, and one of the core.

**How it showed.** A founder was restored from a backup of epoch 0. It was in office in epoch 1 with one block of 600, and replacing the other disk lost 455.

**Cause.** It was a quorum of the predecessors by itself. Only an empty disk was taken to have forgotten an office.

**Fix.** A witness whose process finds the epoch under way also copies from most of that epoch's other witnesses. For one with over a third, an office since the start does not end that, since it can return to an ended epoch during a cut (KD2).

**Test.** `a_founder_with_a_backup_from_before_the_others_joined_copies_from_them` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** A witness that was down through a handover needs most of the others, and not a third.
