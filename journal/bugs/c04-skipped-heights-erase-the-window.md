# C4. With sparse heights, one hostile producer erases every node's window

**Status:** fixed. **Found by:** outside review.

**How it showed.** After the position leapt to a new epoch, a producer signed 135 of its turns among the skipped heights, and every node
pruned all 20 confirmed blocks. With rounds, nodes kept 1 honest block of 20.

**Cause.** Every header below the position took a place in the window, even for a height that the consensus never entered.

**Fix.** Only entered heights count, and a rise of over 64 enters only its end. Other blocks share a bounded number of places, and push
nothing out. Inventories and fetches put entered heights first.

**Test.** `*_the_last_epoch_after_a_leap` and `*_rounds_that_never_began` in `crates/rhizome-lab/tests/control_plane/watermark.rs`,
`blocks_at_skipped_heights_take_only_their_own_places_and_crowd_no_inventory` in the mesh's `gate/tests.rs`, and `audit/hosts.py
epoch_leap`, 3 runs of 3.

**Cost.** Under attack the disk can hold `retain_blocks` + 128 more blocks, or more among over 64 producers, and `config check` counts them.
A host that always gives the position in steps of over 64 dense heights fills those places and stalls the chain, which `rhizome status`
says. With 64 rounds or fewer to a height, or with a clock, unused rounds still count, and need a judge.
