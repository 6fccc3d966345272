# DK4 and LE2. Failed reads at one start erase leaders that got a 204

**Status:** fixed. **Found by:** two outside testers of 0.6.0, on real processes.

**How it showed.** During one start, reads of the intact file `leaders` gave `EIO`. The node started without it, and the host's next list overwrote it. The node then got no blocks until the old list was put again.

**Cause.** A side file that could not be read counted as damaged, after three reads with no pause. `formats` was read alike, and each had one copy.

**Fix.** Both files have two copies. A start repeats a failed read for 1.5 s, and fails if it can read neither copy. [Each other side file was checked](../keeping-leaders.md#a-file-that-cannot-be-read).

**Test.** `crates/rhizome-store/src/tests/copies.rs`.

**Cost.** A start takes 1.5 s longer for each file that stays unreadable. A longer fault on `leaders` or `formats` takes a new start, which the service makes by itself.
