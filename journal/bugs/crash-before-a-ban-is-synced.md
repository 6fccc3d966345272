# A crash before a ban is synced gives the peer another batch

**Status:** open. **Found by:** outside review.

**How it showed.** `docs/security.md` admitted it, against `cut-off`, which allows no reset by a restart. With the log held up and the power cut after a polluter was found, the restarted node has no ban.

**Cause.** The ban can be written only after the bad piece has been examined.

**Fix.** None for the window itself. [S3](s03-full-disk-is-final.md) removed what could make it last for hours: a full disk, and a failed note that held back later ones. It now lasts for the log's next sync, and for any other write that the same thread has under way.

**Test.** The story `cut_off_while_the_log_hangs` of `audit/power_cases.py`, which CI runs and expects to break. It broke in 3 of 3 runs on real processes.

**Cost.** None.

**Still open.** A node that crashes within a sync of finding a polluter examines up to 20 more of its pieces after the restart, and then bans it. No bad piece is used or passed on, and the operator need do nothing.

**Why no node can keep the whole promise.** Let a peer send a batch, and let the node lose power after the check and before its next sync. Repeat that 21 times. In one run the pieces are valid, and in another they are bad.
What was synced before a check cannot depend on its verdict. So unless it holds the pieces themselves, the node starts from the same disk in both runs each time, and acts alike.
If it ever stops examining that peer, it breaks `fair` in the first run. If it never does, it has examined over 20 bad pieces in the second. This covers every note that is written ahead, and smaller batches after a crash.
Neighbours cannot remember for it, since what it tells them after a check may be lost too.

That leaves syncing each piece before it is checked. The story's disk takes no write at all, so there the node could check nothing and relay nothing. With a sound disk it would put a sync into every hop of every piece,
and give up `on-time` on a slow one. Even then, checking the saved batch again at the start examines it twice. These were argued, and not built.
