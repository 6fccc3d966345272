# A node is ready without a lost file if its reads fail just then

**Status:** open. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** In seed 224,798 a running witness lost files, and a second later could read nothing for 2 s. Five seconds after the loss it was ready without a confirmed block. A `GET` would have said `fetching`, and not 404.

**Likely cause.** This is by reading, and was not confirmed. A read that fails does not mark a file as lost. The listing then passes over the block, and such blocks are read again at three a second. No real node was tried.

**Test.** `MIXES=224798..224799 cargo test -p rhizome-lab --test control_plane long_histories` fails on 1ad98b49.
