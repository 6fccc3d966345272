# O4. Taking the clock out of the roster stops the network

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With one producer, the roster's `clock` was deleted. The chain stopped 16 heights on, or 192 after a restart, and every
node said that it was ready.

**Cause.** The clock gave its position as if it were a host, so the position stayed, and `given-position` was written.

**Fix.** The mesh reads the clock itself, and goes by it only while the roster has it. A node that is full of blocks above its host's
position is not ready, and says why. Several producers that lose their clock have no position, which `rhizome status` says.

**Test.** `a_clock_enters_every_height_and_counts_only_while_the_roster_has_it` in the mesh's `table/position.rs`, and the tester's two
cases on real processes, one run each.

**Cost.** `Dispatcher::handle_clock` is gone. A data directory in which an older release's clock wrote `given-position` needs that file
deleted when the clock goes.
