# F4. Requests for hashes that nobody has delay a block that a neighbour holds

**Status:** partly fixed. **Found by:** a tester of fetching.

**How it showed.** Behind 64 to 128 such requests, a block of 1 kB took up to 5 s on real processes. The fix of [U6](u06-many-fetches-starve-each-other.md) caused it. That fix stays, since before it none of many real blocks came at all.

**Cause.** Searches take turns, and each one without an offer kept its turn for 1 s, so only 16 passed in a second.

**Fix.** Such a search holds up others for only 250 ms. After that it lets one more search ask, so the number doubles in each round. The newest searches send their queries first, and so get the look-ups that neighbours ration.

**Test.** `searches_for_blocks_that_nobody_has_do_not_hold_up_another_for_long` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the tester's case took at most 1.9 s in three runs. `nor_do_as_many_as_a_client_can_have_open` has 511 before the block (simulated).

**Cost.** With holders over 250 ms away, or behind many absent hashes, more blocks may be offered at once than have a turn. Not measured.

**Still open.** A neighbour looks in its store 128 times a second for one node, which bounds what a hostile one can make it read. So 512 requests at once need 3 s for the look-ups alone, and one in their midst may be late: simulated, one with 224 before it and 287 after. Keep fewer open. `nor_do_hundreds_before_it_and_hundreds_after` in the same file is expected to fail.
