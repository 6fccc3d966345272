# B12. A roster that was put is dropped after a lost disk

**Status:** partly fixed. No fix is possible in the node for a lost disk. **Found by:** the project.

**How it shows.** `PUT /v1/roster` gets 200. After a lost disk, the node goes by the file.

**Why no fix is possible.** The node then has just what it had before its first start: the key, the settings and the roster file. It cannot keep a copy beside those, since they may be read-only or on the same disk.
Nor can it take the roster from its peers. Nobody signs a roster, and all members of the file's may have left since, so their keys prove nothing. Only the client's chain says who the members are.
The node does learn the witnesses in office from its peers, and `status` shows its roster's digest, by which a client sees that it must put the roster again.

**What was fixed.** One damaged copy [no longer loses it](b57-bad-sector-needs-an-operator.md).
Nor does an edit of the file: a tester moved a member by the manual, and so took it back to the old validators. An edit now [needs consent](../safe-defaults.md#an-edit-of-an-old-roster-file).

**Test.** `a_roster_that_was_put_outranks_the_file_until_the_operator_replaces_it` in `crates/rhizome/tests/processes/roster_api.rs` checks the documented rule. `a_roster_that_was_put_outlasts_a_lost_disk` beside it is expected to fail.
