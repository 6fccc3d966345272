# TL2. A restarted producer that may sign without a majority does not

**Status:** fixed. **Found by:** a second tester of the fixes to the clients.

**How it showed.** With 4 of 8 members down, `publish` without `--height` signed nothing, despite `publish_copies = 0` or `highest-signed`.

**Cause.** `GET /v1/published` needed the node to have been ready, which takes a majority.

**Fix.** Without a majority, the route needs what signing needs, and that the node is level with the neighbours that it has.

**Test.** `a_restarted_producer_that_needs_no_majority_publishes_without_a_height` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** If such a producer has lost its disk, it cannot find a block that only absent members hold.
