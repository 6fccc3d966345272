# T25. A returning node is ready with neither block of a disputed height

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** Two producers had signed one height, and one had got a 201. A node that returned empty said ready for up to 0.7 s before it had either block. Real processes, 2 runs of 2.

**Cause.** A node did not wait for a disputed block at all, so that [an equivocator](c17-equivocation-keeps-a-node-unready.md) could not keep it unready.

**Fix.** A node that is behind tries once for such a block first. One that is up to date still does not wait.

**Test.** `a_node_that_returns_to_a_disputed_height_*` in `crates/rhizome-lab/tests/control_plane/readiness.rs`, and `audit/run.py duel`.

**Cost.** A returning node that is shown an equivocator's dud is ready one failed attempt later, which is about 4 s.
