# KF3. The word gets 204 before it is synced

**Status:** open. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** A restored image got a true word while its writes failed. After a restart it signed that height again.

**Cause.** `Node::set_highest_signed` returns once memory has changed.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
