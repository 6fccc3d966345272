# Y5. With a horizon over 64, a node keeps more than 64 early blocks

**Status:** fixed. **Found by:** a tester of the link and the rations.

**How it showed.** 0.2.0 promised at most 64 early blocks, besides one of each producer. With a wide horizon and the default `retain_blocks`, a node took 192 from one producer.

**Cause.** Since [C4](c04-skipped-heights-erase-the-window.md), `Room::admits` let early blocks take the `retain_blocks` places of skipped heights too. The test
`among_sparse_heights_one_producer_cannot_take_all_the_room_above_the_position` and `docs/embedding.md` were changed to match.

**Fix.** `Room` counts the blocks above the position apart, those found on disk too. That test and the document have their old bound again.
That let the newest 64 fill the places while the host needed the oldest, which a tester of catch-up and the API showed in 8 runs of 17. So the height after the position needs no early place, and a node is not ready while a block that most members hold waits for one.

**Test.** `a_host_whose_next_block_is_early_*` in `crates/rhizome-lab/tests/control_plane/returning.rs`. That one, `a_node_keeps_at_most_64_early_blocks_however_wide_the_horizon` and `a_restart_makes_no_room_for_more_early_blocks` in `crates/rhizome-mesh/src/gate/tests.rs`.

**Cost.** As in 0.2.0: a chain runs at most 64 blocks ahead of its position, and only one for each producer while a hostile one fills those places.

**Still open.** Nothing.
