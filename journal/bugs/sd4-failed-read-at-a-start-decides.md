# SD4. A failed read at a start is taken for an answer

**Status:** fixed. **Found by:** the outside tester of disks, and the other sites by reading.

**How it showed.** One EIO at the look-up of `given-position`, which did not exist, made a sole producer wait for a position, and so stop 192 blocks later.

**Cause.** Each reader of a file chose its own default for an error. One failed read also deleted `skips`, dropped `epoch`, `entered`, `bulletins` or `confirmed`, skipped the comparison with `members`, or gave a migrated directory the wrong origin for good. `config check` took an unreadable epoch for none, and a reload an unreadable directory for one without a given roster.

**Fix.** `Lookup` in `rhizome-store` keeps found, absent, damaged and unknown apart, and has no default. Unknown fails the start with the file's name, except for [the hints](sr4-unreadable-hint-stops-a-start.md). A signed block that cannot be read keeps its guard, and is read again.

**Test.** `crates/rhizome-store/src/tests/starts.rs` fails each operation of a start in turn, once or from then on, with EIO, EACCES, EMFILE and ENOSPC. `a_start_fails_for_as_long_as_it_cannot_compare_its_roster_with_the_last` is in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** More starts fail, and succeed when they are tried again. With a lasting bad sector in one of those files, the operator must remove it.
