# T25. A returning node is ready with neither block of a disputed height

**Status:** partly fixed. **Found by:** a tester of the promises.

**How it showed.** Two producers had signed one height, and one had got a 201. A node that returned empty said ready for up to 0.7 s before it had either block. Real processes, 3 runs of 3.

**Cause.** A node did not wait for a disputed block at all, so that [an equivocator](c17-equivocation-keeps-a-node-unready.md) could not keep it unready.

**Fix.** A node that is behind tries once for such a block first. One that is up to date still does not wait.

**Test.** `a_node_that_returns_to_a_disputed_height_*` in `crates/rhizome-lab/tests/control_plane/readiness.rs`, and `audit/run.py duel`.

**Cost.** A returning node that is shown an equivocator's dud is ready one failed attempt later, which is about 4 s.

**Still open.** After a failed try the node is ready without either block: for up to 6 s in real runs of `duel`. It denies neither.
To the node, a confirmed block that does not come looks just like a dud whose rival was confirmed, and a node [takes no second block](dead-header-blocks-its-rival.md) of a height unasked. So waiting longer would let any equivocator keep it unready.
`nor_is_it_ready_once_that_try_has_failed` is expected to fail.
