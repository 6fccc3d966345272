# SR5. A sparse chain stalls at a change of key

**Status:** partly fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** A chain had a block every 2,000 heights. The old key's term ended at 19,999, and the new one's began at 20,000. The new key got 503 for all of 40 s, while relays said "healthy". 0.4.0 gives 201. Real processes, 2 runs of 2.

**Cause.** Since the fix of [CO2](co2-successor-erases-the-chain.md), a successor is trusted only once the chain is within a horizon of its term. A sparse chain never comes that near, and its successor looks just like one that signs before its time.

**Fix.** A term is also near if it begins within 16 of the chain's [strides](../leaps.md), by the steps that the producer in office has signed. A successor can so cut short 16 blocks of a sparse chain, as it can of a dense one.

**Test.** `a_sparse_chain_goes_on_across_a_change_of_key` and `a_sparse_chains_successor_erases_nothing_before_its_time` in `crates/rhizome-lab/tests/control_plane/far_terms.rs`.

**Cost.** None measured.

**Still open.** A chain that changes its key at a leap waits until the roster lowers the old key's `last_height`, or the old key signs a block near it. `a_chain_goes_on_that_changes_its_key_at_a_leap` there is expected to fail.
Nodes see just what they see in CO2: the old key falls silent, and a far successor signs. Only the old producer, a host or the operator can tell the two apart.

The wide history of seed 222,555 comes to the same state by three rosters. The second disowns blocks 2 to 87 and gives those heights to a new key, which never signs. The third ends that key's term at 87, and hands 88 to another.
Disowned blocks bring no term near, so nobody takes block 88. If the third roster ends the silent key's term at 2, the same history confirms it. Both runs are simulated, on 4050a0dd.
