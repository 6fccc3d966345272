# O2. After `max_block_size` is lowered, a wiped producer signs a confirmed height again

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The roster disowned blocks 4 to 6. The wiped producer signed other bytes at height 4, and a wiped relay passed 5 and 6 with no `gap`.

**Cause.** Disowned headers are neither listed nor admitted, so the producer never heard of its own, and its next header said that those heights had no block.

**Fix.** A header that a witness shows counts whatever the roster says of it ([P1](p01-two-confirmations-at-one-height.md)), also for the next header's `previous`.

**Test.** `a_wiped_producer_neither_signs_again_nor_denies_the_blocks_that_a_new_roster_disowns` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** The disowned blocks still cannot be fetched by height, so the producer's client must name its next height: `rhizome publish` alone gets 409 `too_old`.
