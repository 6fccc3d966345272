# B7. Other producers' blocks push out an accepted block

**Status:** fixed. **Found by:** the project's own audits, and shown by the outside tester of leads.

**How it showed.** A producer was cut off and accepted a block. Another confirmed 200. After the heal no node had the first, even by hash.

**Cause.** A producer released a block as soon as it could not be confirmed, as when the witnesses had closed its height. And 32 blocks beyond the window, the watermark passed it in any case.

**Fix.** In both cases the producer now *abandons* the block: it syncs a mark `blocks/HEIGHT-HASH.abandoned`, which keeps the block's file from being removed, and only then releases it. The block is served by hash.

A copy in the 16 places for [stalemates](one-refusal-ends-the-guard.md#the-stall-that-followed) was ruled out by reasoning. The watermark waits for this step, and a copy needs a good read, a block's space and a free place. A full disk could then never prune, and one partition can leave a whole window of such blocks.
A block that rivals leave no quorum is not kept. Under `"any"` that is routine, and such blocks would crowd out the others.

**Test.** `a_block_whose_height_the_majority_has_closed_is_still_served_by_hash` and the next in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`, and `crates/rhizome-store/src/tests/abandoned.rs`.

**Cost.** A producer's disk may hold a second window, which `config check` states. Beyond that, or beyond 4,096 abandoned blocks, the lowest are removed with a warning: a producer that goes on with a bounded disk cannot keep all.
