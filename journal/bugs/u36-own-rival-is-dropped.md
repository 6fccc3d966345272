# U36. `publish_rival` succeeds and the block is lost, once there are 16 rivals

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A `Transport` published a rival at each of 17 heights. 10 s later nobody had the last, not even its producer.

**Cause.** The limit on the rivals in memory dropped the node's own too.

**Fix.** A node's own rivals are always kept until their height is pruned, and take no place of another's.

**Test.** `a_producer_keeps_every_rival_that_it_has_published` in `crates/rhizome-transport/tests/transport.rs`, on real sockets.

**Cost.** Only the program bounds the memory that its own rivals take.
