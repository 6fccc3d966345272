# U12. Sixteen requests for unknown hashes block every `GET` of a large block

**Status:** fixed. **Found by:** outside review.

**How it showed.** While they were being looked for, a `GET` of an 8 MiB block in memory waited 4 s and got 503 `busy`.

**Cause.** A request reserved room for the size of its height's block, whatever hash it named.

**Fix.** It reserves room only if the node holds the block that it names. Any other takes its room when it has come.

**Test.** `requests_for_hashes_that_nobody_has_do_not_hold_up_a_delivered_block` in `crates/rhizome/tests/processes/by_hash.rs`. Real processes, 3 runs of 3.

**Cost.** None.
