# MB3. After an outage, small messages take the whole uplink, and large ones are lost

**Status:** partly fixed. It is fixed for outages, and open at the start of a load. **Found by:** a tester of the clients, on real processes.

**How it showed.** A member with an uplink of 8 Mbit/s sent five others 100 small and three large messages a second, and its line was out for 6 s. Of 330 large receptions 65 to 68 never came, and a block of 50 KB got its 201 ten seconds after the heal.

**Cause.** A message's first round is charged to its share when it is taken on. In an outage nothing leaves, but the share refills. At the heal nothing paced that prepaid backlog, and small messages go before large ones, and both before blocks.

**Fix.** When a member answers after 2 s of silence, its backlog is charged to the shares again, and each lane is paced at nine eighths of its share until it has caught up. The outage is also left out of the measured loss, which multiplied the copies.
After outages of 3, 6 and 8 s no message was lost, and the block got its 201 within 2 s of the heal (real, one run each).

**Tried.** Pacing only a lane whose share was in debt. After 3 s the large messages fitted their burst, and messages took 93 % of the uplink for a second (simulated).

**Test.** `the_backlog_of_an_outage_*` in `crates/rhizome-multicast/src/messages/votes/tests/load.rs`.

**Cost.** A sender whose share was full gets 503 `over_ration` for about as long as the outage lasted.

**Still open.** The two seconds' worth that a share takes on at once is not paced. A load that begins above both shares held the first block up for 8 s, and lost no message (real, one run).
Pacing at all times was not tried, since [repairs starved](pb5-repeats-take-the-uplink.md) when they last waited for the share. `a_load_that_begins_at_once_*` shows it, and is expected to fail.
