# A node that loses files just after its start is ready without them

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** In seed 224,005 a witness lost all its files a second after its start. Six seconds later it was ready, with only the newest 22 mended.

**Cause.** The listing of the folder passed over blocks that were unread since the start. Those are read at three a second.

**Fix.** The listing reports them too. The histories' model of the reader had the same rule, and changed with it.

**Test.** `the_folder_shows_a_vanished_file_before_its_first_read` in the store, and `nor_is_one_that_loses_them_just_after_its_start` among the wide histories.

**Cost.** None measured.
