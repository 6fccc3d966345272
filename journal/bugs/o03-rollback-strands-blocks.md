# O3. Rolling back to 0.2.0 strands the blocks that were stored since

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `config check` said that the directory would be used as it is. Under 0.2.0 a node that had missed those blocks could never fetch them.

**Cause.** Block files had gained the generators, which 0.2.0 takes for one manifest too many, and the directory's format stayed 5.

**Fix.** The format is 6. The migration keeps blocks, cursors and cut-offs, `config check` says that it cannot be undone, and 0.2.0 refuses the directory.

**Test.** `a_directory_of_format_5_keeps_its_blocks_and_is_closed_to_its_release` in `crates/rhizome-store/src/tests/migration.rs`.

**Cost.** Going back to 0.2.0 takes an empty directory.
