# B3. Blocks at rounds that never began count towards the window

**Status:** fixed. **Found by:** the project, as [the cost of an earlier fix](c04-skipped-heights-erase-the-window.md).

**How it showed.** Simulated. With at most 64 rounds to a height and no judge, one producer signs its unused rounds, and pushes confirmed blocks out early.

**Cause.** A rise of the position by up to 64 named every height that it covered. A host that gives every 32nd height may mean rounds, or batches of a dense chain, and the node could not tell.

**Fix.** The host now says which. Among producers that are not trusted, a position names only itself, and `from` names a batch. See [the decision](../safe-defaults.md#a-position-names-only-itself).
A clock still names every height, which is among [what is trusted](../../docs/guarantees.md#what-is-trusted).

**Test.** `nor_can_it_with_few_rounds_to_a_height` in `crates/rhizome-lab/tests/control_plane/watermark.rs`, and `a_position_names_the_heights_before_it_only_with_from` in `crates/rhizome/tests/processes/position.rs`.

**Cost.** If all hosts report in batches without `from`, and a third of the producers make most blocks, those [fill their places](x02-unnamed-blocks-compete-for-places.md). `PUT` then says `busy` until the hosts name them.
