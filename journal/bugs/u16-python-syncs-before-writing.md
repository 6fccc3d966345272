# U16. The Python client syncs a small file before it writes it

**Status:** fixed. **Found by:** outside review.

**How it showed.** `strace` showed the `fsync` of a small block or a cursor before its `write`. A power loss could leave an empty file, which was never fetched
again.

**Cause.** The bytes were still in Python's buffer.

**Fix.** `save` flushes first.

**Test.** `the_python_client_syncs_a_file_after_it_has_written_it` in `crates/rhizome/tests/processes/python.rs`, 3 runs of 3.

**Cost.** None.
