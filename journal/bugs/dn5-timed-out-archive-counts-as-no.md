# DN5. An archive's lookup that timed out counts as "no"

**Status:** fixed. **Found by:** a tester of the fixes to searches and messages.

**How it showed.** The only archive was paused. Its node's client asked for a block at 0 and 1.7 s, and got 503. Another node's client asked at 2.7 s, and got 404. Real processes, 9 blocks of 9.

**Cause.** [B20](b20-silence-counts-as-no.md)'s doubt lasted only while the lookup ran. After 2 s the node ended it as it does after a real "no". Its own calls kept the search alive, so a later query caused neither a lookup nor a doubt.

**Fix.** The node ends such a lookup with `Mesh::handle_unanswered`, and the search stays in doubt until a lookup is answered.

**Test.** `an_archive_that_has_timed_out_is_not_denied_to_a_later_asker` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`.

**Cost.** The doubt is sent again every 1.5 s for as long as that search lasts.
