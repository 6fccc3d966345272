# B57. One bad sector keeps a node from starting until an operator helps

**Status:** partly fixed. **Found by:** the project.

**How it showed.** A node did not start with a damaged `roster` in its directory, or after a crash with a bad sector at the log's end. Nor did a signer after one torn sector.

**Cause.** Each had only one copy that was known to be whole.

**Fix.** `roster.mirror` stands in for `roster`, and a start mends either. The mirror is removed before a new roster is saved, so it never holds another roster than the file.

**Test.** `either_copy_stands_in_for_the_other_and_a_deleted_roster_stays_gone` in `crates/rhizome-store/src/tests/given_roster.rs`.

**Cost.** Three more syncs for each `PUT /v1/roster`.
