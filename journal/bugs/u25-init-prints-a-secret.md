# U25. `rhizome init --addresses node.key` prints the secret

**Status:** fixed. **Found by:** outside review.

**How it showed.** The error quoted the line that was no address. A token's file was quoted in the same way.

**Cause.** The parser of addresses quotes its input.

**Fix.** `init` names the file and the line's number, and quotes nothing.

**Test.** `init_does_not_quote_a_key_file_or_a_token_that_is_given_as_the_addresses` in `crates/rhizome/tests/processes/commands.rs`. Real processes, 3 runs of
3.

**Cost.** The error says less about a mistyped address.
