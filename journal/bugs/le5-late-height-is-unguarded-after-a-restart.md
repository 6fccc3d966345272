# LE5. A block that is signed below a confirmed one is pruned unconfirmed after a restart

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Height 5 got 507, 6 was confirmed, and 5 got 202 in a minority. After a restart the sole producer pruned 5 with no `busy` and no mark.

**Cause.** That of [DK3](dk3-block-that-is-put-again-loses-its-guard.md).

**Fix.** As there.

**Test.** As there.

**Cost.** None.
