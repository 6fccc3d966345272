# U11. A block that its producer cancels in flight cannot be had again until a restart

**Status:** fixed. **Found by:** outside review.

**How it showed.** The block was signed and on the producer's disk. By hash it was 404 everywhere, a plain `GET` stayed 503, and each new `PUT` was
`unconfirmed` and sent nothing.

**Cause.** A producer commits to its generations just ahead of the uplink, and hands the block to its host when all are done. `cancel` ended that too. And the
bytes of a repeated `PUT` were taken only for a block that was wanted.

**Fix.** `cancel` begins a new transfer of an unfinished own block, which is *withheld*: it is committed to and stored, never goes live, and serves only those
who ask by hash. A repeated `PUT` sends a cancelled block after all.

**Test.** `a_block_that_its_producer_has_cancelled_can_still_be_fetched_by_hash` and `a_block_that_its_producer_has_cancelled_goes_out_if_it_is_put_again` in
`crates/rhizome/tests/processes/consensus.rs`. Real processes, 3 runs of 3. For a rival, `a_block_that_its_producer_cancels_in_flight_still_comes_by_hash` in
`crates/rhizome-transport/tests/transport.rs`.

**Cost.** The producer commits to the cancelled block once more, on the workers that the next block needs too. Not measured. It now delivers that block to its
own client.
