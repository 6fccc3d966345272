# T18. A header that its producer has forgotten hides the gap of confirmed blocks

**Status:** open. **Found by:** a tester of the core.

**How it showed.** A sole producer signed 14 after 10 on an island, got no 201, and lost its disk. Its client then put 11 to 13, which were confirmed. A relay from the island that was away for a whole window reported no gap for those. Real processes, 3 runs of 3.

**Cause.** The relay believes the header. The same key signed both, so [the members' memory of signers](t12-late-node-believes-a-wrong-exclusion.md) shows nothing.

**Fix.** None. Once the members have pruned those heights, their disks and answers are the same as if 14 had been confirmed and 11 to 13 never signed, where a gap is forbidden. Only remembering every height for ever, or a header that names the producer's process, could tell the two apart. The second changes the header and the log's records, and was not built.

**Test.** `a_header_that_its_producer_has_forgotten_hides_no_confirmed_block` in `crates/rhizome-lab/tests/control_plane/terms.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Never put a height below one that was put before, whether or not that got a 201.
