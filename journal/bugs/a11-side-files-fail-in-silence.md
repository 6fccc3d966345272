# A11. A file beside the log that is damaged or cannot be written is ignored without a word

**Status:** fixed. **Found by:** outside review, by reading.

**How it showed.** The file `signers` guarded against silent gaps. A node that could not read it started as if it were empty, and one that could not write it tried again for ever. Neither logged anything.
The same held for `entered`, `bulletins`, `neighbours` and `rates`. And a writer that was behind dropped new contents of the first three.

**Cause.** They were all treated as hints.

**Fix.** No right answer [rests on such a file](../skips.md) any more: `skips` replaces `signers`, and its loss costs only needless gaps and refused receipts. Each failure is logged as an error, and is in the status's `file_errors` until the file has been written again.
`skips`, `entered` and `bulletins` no longer wait behind blocks.

**Test.** `crates/rhizome-store/src/tests/file_errors.rs`, and `no_block_is_confirmed_under_a_stored_skip_*` and `a_node_that_has_lost_its_proofs_*` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`.

**Cost.** A changed bit in `bulletins` still goes unreported, since that file has signatures and no checksum. The node drops that bulletin.
