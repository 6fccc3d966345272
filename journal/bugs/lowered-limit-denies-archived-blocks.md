# Lowering `max_block_size` makes archived confirmed blocks a 404

**Status:** partly fixed. **Found by:** a tester of the clients of 0.6.0.

**How it showed.** A block of 1.5 MB was confirmed, pruned and archived. Once the limit was 1 MiB, a request by hash got 404 everywhere.

**Cause.** The archive's route and the search judged old blocks by the present limit, and the Python client answered a refusal with "I lack it".

**Fix.** By hash a block may have 32 MiB whatever the limit, which a node's memory is sized for anyway. The offer of a still larger one raises a doubt, so the answer is 503.

**Still open.** A block of over 32 MiB and over the limit does not come until the limit is raised again.

**Test.** `lowered_limit.rs` in `crates/rhizome-lab/tests/control_plane/`, where `and_comes_too` is the expected failure.
