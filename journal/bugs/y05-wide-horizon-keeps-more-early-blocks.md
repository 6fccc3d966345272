# Y5. With a horizon over 64, a node keeps more than 64 early blocks

**Status:** open. **Found by:** a tester of the link and the rations.

**How it showed.** 0.2.0 promised at most 64 early blocks, besides one of each producer. With a wide horizon and the default `retain_blocks`, a node now takes 192 from one producer.

**Cause.** Since [C4](c04-skipped-heights-erase-the-window.md), `Room::admits` lets early blocks take the `retain_blocks` places of skipped heights too. The test
`among_sparse_heights_one_producer_cannot_take_all_the_room_above_the_position` and `docs/position.md` were changed to match.

**Fix.** None yet. Blocks above the position need a count of their own in `Room`, and that test its old bound.

**Test.** `a_node_keeps_at_most_64_early_blocks_however_wide_the_horizon` in `crates/rhizome-mesh/src/gate/tests.rs`.

**Cost.** None.

**Still open.** Where the roster's `horizon` is over 64, as for sparse heights, a hostile producer can have `retain_blocks` + 64 blocks carried and stored ahead of the position. They push nothing out,
and `config check` counts their disk space. With a horizon of up to 64, and so by default, the bound holds. Keep the horizon there, or refuse such headers with a judge. No fix was tried. The test above is expected to fail.
