# `rhizome publish` advises a height from a node that is not ready

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A producer with a wiped disk had not yet heard of blocks 1 and 2. `publish` without `--height` failed, and said to try again with `--height 1`, which was taken. Real processes.

**Cause.** Every 503 named the height, since the block might be signed. After `not_ready` it is not, and the height came from a node that might be behind.

**Fix.** After `not_ready` it says to run the same command again. It still sends the request, since a producer that is cut off is not ready but may sign. The node refuses a height that is taken.

**Test.** `publish_does_not_advise_the_height_of_a_producer_that_is_not_ready` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** None.
