# X5. With one producer, a node whose host is behind never catches up

**Status:** partly fixed. **Found by:** a tester of the watermark.

**How it showed.** A validator behind two plain sentries lacked all of the newest 64 blocks after a partition. So did one whose producer had no host.

**Cause.** A node that trusts the producer never asked for bulletins, so none passed two such nodes. And a producer without a host signs none.

**Fix.** A node that has been asked for bulletins asks for them too. A network in which nobody is given a position still sends none.

**Test.** `plain_sentries_pass_a_sole_producers_bulletins_on` in `crates/rhizome-lab/tests/control_plane/returning.rs`, and `audit/positions.py sole_sentries`, 3 runs of 3.

**Cost.** Once any node has a host, or a hostile one asks, every node sends ten small requests a second until it restarts.

**Still open.** If the sole producer has no host, a node whose own host needs blocks to move on stays at its horizon, and is not ready. Give the producer the position too.
The producer could vouch for all that it signs, but then one wrong `PUT` would lead every node past the horizon that its host was meant to keep; that was not built.
`a_node_that_alone_is_given_position_0_catches_up_with_a_trusted_producer` is expected to fail, and `audit/positions.py sole_untold` breaks.
