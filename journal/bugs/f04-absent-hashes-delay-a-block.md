# F4. Requests for hashes that nobody has delay a block that a neighbour holds

**Status:** partly fixed. **Found by:** a tester of fetching.

**How it showed.** Behind 64 to 128 such requests, a block of 1 kB took up to 5 s on real processes. The fix of [U6](u06-many-fetches-starve-each-other.md) caused it. That fix stays, since before it none of many real blocks came at all.

**Cause.** Searches take turns, and each one without an offer kept its turn for 1 s, so only 16 passed in a second.

**Fix.** Such a search holds up others for only 250 ms.

**Test.** `searches_for_blocks_that_nobody_has_do_not_hold_up_another_for_long` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the tester's case took at most 1.9 s in three runs.

**Cost.** With holders over 250 ms away, more blocks may be offered at once than have a turn. Not measured.

**Still open.** Behind about 190 or more such requests, a block takes over 3 s. Keep fewer open. Letting a search ask before its turn was not tried, since each query makes a holder read its archive. `nor_do_two_hundred_such_searches` in the same file is expected to fail.
