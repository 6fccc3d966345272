# A crash before a ban is synced gives the peer another batch

**Status:** open. **Found by:** outside review.

**How it showed.** `docs/security.md` admitted it, against `cut-off`, which allows no reset by a restart. With the log held up and the power cut after a polluter was found, the restarted node has no ban.

**Cause.** The ban can be written only after the bad piece has been examined.

**Fix.** None for the window itself. [S3](s03-full-disk-is-final.md) removed what could make it last for hours: a full disk, and a failed note that held back later ones. It now lasts for the log's next sync, and for any other write that the same thread has under way.

**Test.** The story `cut_off_while_the_log_hangs` of `audit/power_cases.py`, which CI runs and expects to break. It broke in 3 of 3 runs on real processes.

**Cost.** None.

**Still open.** A node that crashes within a sync of finding a polluter examines up to 20 more of its pieces after the restart, and then bans it. No bad piece is used or passed on, and the operator need do nothing. No order of writes closes this. A crash just after the check leaves the same disk as a crash just before it, with an honest peer. A note written ahead that names the peers being checked would have to ban those after every crash, which breaks `fair`. Smaller batches after a crash still allow one more piece for each crash. Only syncing the pieces themselves before each check tells the two cases apart. That puts a sync in every hop of every piece, stops relaying whenever the disk fails, and gives up `on-time` on a slow disk. These were argued, and not built.
