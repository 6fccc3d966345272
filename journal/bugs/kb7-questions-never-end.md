# KB7. `Questions::next` never returns after a stop

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A judge's task hung after `Node::stop`.

**Cause.** The call had no way to say so.

**Fix.** It returns `None`, as the other streams do.

**Test.** `a_judges_questions_end_when_the_node_stops` in `crates/rhizome-node/src/node.rs`.

**Cost.** Its callers must handle the `Option`.
