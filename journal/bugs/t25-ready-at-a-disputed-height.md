# T25. A returning node is ready with neither block of a disputed height

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** Two producers had signed one height, and one had got a 201. A node that returned empty said ready for up to 0.7 s before it had either block. Real processes, 3 runs of 3.

**Cause.** A node did not wait for a disputed block at all, so that [an equivocator](c17-equivocation-keeps-a-node-unready.md) could not keep it unready.

**Fix.** A dispute excuses nothing. The node [asks members for the names](../inquiries.md) at that height, and fetches the block by hash.
The first fix only made a node that was behind try once. After a failed try it was ready without either block, for up to 6 s in real runs of `duel`.

**Test.** `a_node_that_returns_to_a_disputed_height_*` and `nor_is_it_ready_once_that_try_has_failed` in `crates/rhizome-lab/tests/control_plane/readiness.rs`, and `audit/run.py duel`.

**Cost.** A node that an equivocator has shown a dud is unready if the rival takes over about 3 s to come by hash.
