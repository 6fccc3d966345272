# D4. A start that fails forgets the clean stop, and the node then never starts

**Status:** fixed. **Found by:** a tester of the store.

**How it showed.** `deliveries.log` could not be read, and the first start failed to rewrite it. Later ones refused the mirror, which was whole. This came with the fix of S11, and was never released.

**Cause.** The note of the clean stop was removed before the rewrite had succeeded.

**Fix.** If a copy of the log is unreadable, the rewrite removes the note.

**Test.** `a_start_that_fails_does_not_make_the_next_one_distrust_the_mirror` in `crates/rhizome-store/src/tests/damage.rs`.

**Cost.** None.
