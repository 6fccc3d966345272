# RS4. `publish --stream` that is run again publishes the bytes twice

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Once any other block had come since the first run, the same bytes were confirmed at a second height, with exit code 0.

**Cause.** A stream was held back only while it matched the node's newest block, whoever had made that.

**Fix.** Without `--height`, a regular file is read whole and compared with every block that the node has published, as without `--stream`. A pipe is held back while it matches the node's own last block. If that block is pruned, the pipe is held back until it is the longer one. A second tester found that the disowned block of a cured leap passed for the last, so only heights up to the node's newest count.

**Still open.** A pipe is not recognised once the same node has published a later block. That would take the first bytes of all its blocks before the stream may begin. The cure to try is a hash of each own block's beginning in `GET /v1/published`. Refusing a pipe without `--height` would cure it too, but break programs.

**Test.** `crates/rhizome/tests/processes/plain_answers.rs`, where `so_does_a_pipe_after_a_later_block_of_the_nodes_own` is the expected failure, and `a_stream_that_is_repeated_after_a_cured_leap_takes_one_height` in `signer.rs` beside it.

**Cost.** A regular file without `--height` is no longer streamed. Nor is a pipe up to the length of a last block that is pruned.
