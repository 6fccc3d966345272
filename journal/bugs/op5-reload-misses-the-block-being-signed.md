# OP5. A reload during a signature stops the chain one window later

**Status:** partly fixed. **Found by:** an outside tester of the operator's tools.

**How it showed.** A reload changed the signer's key from the height that a slow signer had in hand. One window later the producer was `busy` for up to a minute, with all nodes up. Real processes.

**Cause.** Only a reload marked entries as disowned. This one was listed afterwards, so the producer guarded a block that nobody would take.

**Fix.** Each entry is checked against the roster as it is listed. Its client gets [a 409](op3-disowned-own-block-has-no-final-answer.md).

**Test.** `a_block_that_a_reload_disowns_while_it_is_being_signed_*` in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`.

**Cost.** That reload still passes without `--disown`, as the log does not have the block yet. `a_reload_that_disowns_the_block_being_signed_needs_consent` shows it, and is expected to fail.
No client has had an answer for that block, so the outcome is that of a reload just before the `PUT`. Counting it would refuse the very reload that replaces a hung signer, for as long as a client keeps trying.
