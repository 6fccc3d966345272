# HF8. The Python client waits for ever, or exits, for a block that is gone

**Status:** fixed. **Found by:** two outside testers of 0.6.0.

**How it showed.** Under the host's finality, a block was pruned between the archive's reads of its bytes and of its proof. The archive stayed alive, and kept no later block. And `follow` was behind when its node lost its disk, and asked for a block that the others had pruned. It exited on 424 `forgotten`, or under the host's finality waited out 503 `not_here`.

**Cause.** Only `not_found` was taken for "no node in reach has it" in those two places.

**Fix.** The archive reports such a block as missed, and goes on. `follow` opens its stream again on all three answers, so that the node refuses its cursor.

**Test.** `the_python_archive_goes_on_if_a_block_is_pruned_before_its_proof_is_read` and `so_it_does_if_the_others_have_pruned_that_block` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** None.
