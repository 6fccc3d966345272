# MC2. `rhizome publish` without `--height` gets 409 after a word above the last block

**Status:** fixed. **Found by:** the testers of the clients (MB1) and of the operator's tools, on real processes.

**How it showed.** With a last block of 10 and the word 11, the command tried 11 for good.

**Cause.** The status did not show the word.

**Fix.** The status has `word`, and the command goes on above it. If the word is over 2^20 above the newest block, the command names it and stops, since a mistyped one would make the chain leap.

**Test.** `the_command_publishes_above_the_word_*` in `crates/rhizome/tests/processes/starts.rs`.

**Cost.** None.
