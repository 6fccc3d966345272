# A damaged file `members` lets a start take any roster, and an unreadable `disowned` counts as empty

**Status:** fixed. **Found by:** a second reading.

**How it showed,** by reading. With a damaged `members`, a start did not compare its roster with the last, and so took one that needs a refounding.
After one failed read of `disowned`, it objected to blocks that the operator had disowned already, and `config check` refused the roster.

**Cause.** Both facts were single files with no checksum, and the second was read with a default.

**Fix.** Both are *documents* in the mirrored log: a run of records that counts once it is whole. A reload answers only after it has tried to sync them.
A key takes 8 bytes there, since whole keys of 3,000 members would use 250 of the log's 4,096 records at each change of members.
The files of format 9 count until the first start has logged its roster. A failed read of one fails that start.

We also weighed two copies of each file. They would need space on a full disk, and rules of their own for a crash between the two.

**Test.** The three in `crates/rhizome-store/src/tests/rosters.rs`.

**Cost.** 63 records for each change among 3,000 members, by calculation, and one for any other change of the roster. A `members` that is damaged before the upgrade still skips that one check, with an error in the log.
