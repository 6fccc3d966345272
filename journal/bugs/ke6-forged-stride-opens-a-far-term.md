# KE6. One of several producers forges the stride, and is trusted in its far term

**Status:** fixed. **Found by:** a tester of the fix of [SR5](sr5-sparse-chain-stalls-at-a-change-of-key.md), on real processes.

**How it showed.** Of three producers, one had a sole term a million heights ahead. It signed 36 of its turns with `previous = 2`, and then 1,200 blocks in that term. Relays pruned the chain, as in [CO2](co2-successor-erases-the-chain.md).

**Cause.** The stride that brings a term near came from the `previous` of any header.

**Fix.** It comes only from the skips of the producer in office, in a term that it has to itself. That producer is trusted already.

**Test.** `one_of_several_producers_brings_its_sole_term_no_nearer_with_skips` in `crates/rhizome-lab/tests/control_plane/far_terms.rs`.

**Cost.** None.
