# CR2. A node that is paused for 45 s gets gaps for thousands of confirmed blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A node missed a burst of 8,000 tiny blocks, and fetched 33 a second until its neighbours pruned the rest. It had final gaps for 3,260 to 4,528.

**Cause and fix.** Those of [DP1](dp1-restart-during-a-burst-leaves-gaps.md). At 32 reads a second, 120 s bring 3,840 blocks, and a tail holds 8,192.

**Test.** Both tests in `crates/rhizome-lab/tests/control_plane/supply.rs`. The tester's script passes.

**Cost.** DP1's.
