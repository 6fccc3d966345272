# SR5. A sparse chain stalls at a change of key

**Status:** open. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** A chain had a block every 2,000 heights. The old key's term ended at 19,999, and the new one's began at 20,000. The new key got 503 for all of 40 s, while relays said "healthy". 0.4.0 gives 201. Real processes, 2 runs of 2.

**Cause.** Since the fix of [CO2](co2-successor-erases-the-chain.md), a successor is trusted only once the chain is within a horizon of its term. A sparse chain never comes that near, and its successor looks just like one that signs before its time.

**Proposed fix.** Let the old producer sign that its term is over. It has not been tried. Trusting the successor again would bring CO2 back.
Meanwhile, lower the old key's `last_height` to its last block, or have it sign a block at its `last_height`.

**Test.** `a_sparse_chain_goes_on_across_a_change_of_key` in `crates/rhizome-lab/tests/control_plane/far_terms.rs` is expected to fail.
