# The manual's pipe confirms half a block if the builder dies

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** In `build-block | rhizome publish - --stream`, a builder that failed half way had its part confirmed.

**Cause.** A pipe's reader cannot tell why it has ended.

**Fix.** The manual's recipe holds the pipe open until it has killed the command, so the node sees a broken upload.

**Test.** `the_manuals_recipe_finishes_a_block_only_if_its_builder_succeeds` in `crates/rhizome/tests/processes/streaming.rs`. It runs the manual's own line.

**Cost.** The recipe needs bash.
