# MB3. After an outage, small messages take the whole uplink, and large ones are lost

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** A member with an uplink of 8 Mbit/s sent five others 100 small and three large messages a second, and its line was out for 6 s. Of 330 large receptions 65 to 68 never came, and a block of 50 KB got its 201 ten seconds after the heal.

**Cause.** A message's first round is charged to its share when it is taken on. In an outage nothing leaves, but the share refills. At the heal nothing paced that prepaid backlog, and small messages go before large ones, and both before blocks.

**Test.** `the_backlog_of_an_outage_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`, which is expected to fail.
