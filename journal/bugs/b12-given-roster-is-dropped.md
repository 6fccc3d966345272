# B12. A roster that was put is dropped after a lost disk or an edit of the roster file

**Status:** open. No fix is possible in the node for a lost disk. **Found by:** the project.

**How it shows.** `PUT /v1/roster` gets 200. After a lost disk, or once any value in the roster file changes, the node goes by the file.

**Why no fix is possible.**

- *A lost disk.* The node then has just what it had before its first start: the key, the settings and the roster file. It cannot keep a copy beside those, since they may be read-only or on the same disk.
  Nor can it take the roster from its peers. Nobody signs a roster, and all members of the file's may have left since, so their keys prove nothing. Only the client's chain says who the members are.
  The node does learn the witnesses in office from its peers, and `status` shows its roster's digest, by which a client sees that it must put the roster again.
- *An edit.* An operator who changes one address in an old file, and one who means to replace a wrong roster that was put, give the node the same input. The second is the only way out once a put roster has stopped the chain, and with it the client.
  A merge of the two would give a roster that nobody has written, and that differs between nodes. [The decision](../http-chain.md#where-a-roster-that-was-put-is-kept) has the other options.

**What was fixed.** One damaged copy [no longer loses it](b57-bad-sector-needs-an-operator.md).

**Test.** `a_roster_that_was_put_outranks_the_file_until_that_is_edited` in `crates/rhizome/tests/processes/roster_api.rs` checks the documented rule. `a_roster_that_was_put_outlasts_a_lost_disk` beside it is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds for a lost disk, but not for an edit. The two operators give the same input only because there is no other: while a put roster is in force, an edit could need consent, as disowning does. That is untried.
