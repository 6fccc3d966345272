# DP6. A small `max_block_size` shortens `retain_seconds` to a few seconds

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With `max_block_size = 262144` and 40 blocks of 100 kB a second, a node that was away for 16 s got 226 gaps.

**Cause.** That of [CR6](cr6-small-largest-block-leaves-no-tail.md).

**Fix.** As there.

**Test.** As there.

**Cost.** As there.
