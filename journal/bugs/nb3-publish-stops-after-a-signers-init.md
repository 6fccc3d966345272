# NB3. After a signer's record is made anew, `rhizome publish` fails with a false reason

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** The chain was at 5, and a lost record was made anew with `--init 20`. Every `publish` without `--height` tried 6, and said that the network had moved past it. 3 runs of 3.

**Cause.** A signer's refusal had the text of the network's. It carries no height, so the command cannot know where to go on.

**Fix.** The error names the signer too, and the command says which height it tried and what to give. The manual's cure now gives the node the same height, after which [the command goes on above it](mc2-publish-stops-after-a-word.md).
Putting the height in the refusal would spare that step, but changes the signer's protocol. It was not built.

**Test.** `the_command_names_a_signers_new_record_*` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** None.
