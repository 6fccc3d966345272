# X5. With one producer, a node whose host is behind never catches up

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** A validator behind two plain sentries lacked all of the newest 64 blocks after a partition. So did one whose producer had no host.

**Cause.** A node that trusts the producer never asked for bulletins, so none passed two such nodes. And a producer without a host signs none.

**Fix.** A node that has been asked for bulletins asks for them too. A network in which nobody is given a position still sends none.
Where the producer has no host and is trusted, a node's horizon reaches as far as a quorum of its [poll](../../docs/guarantees.md#ready-and-404) hold blocks. It reaches no further, so hosts that stand still together still hold the producer back.

**Test.** `plain_sentries_pass_a_sole_producers_bulletins_on` in `crates/rhizome-lab/tests/control_plane/returning.rs`, and `audit/positions.py sole_sentries`, 3 runs of 3.
For the second part, `a_node_that_alone_is_given_position_0_catches_up_with_a_trusted_producer` and `nodes_whose_hosts_stand_still_*` beside it, and `audit/positions.py sole_untold`.
Five tests of `disk_faults.rs` held a header back with a stale position at one node, which then raced with the poll. Four now use a judge, and one gives every witness that position.

**Cost.** Once any node has a host, or a hostile one asks, every node sends ten small requests a second until it restarts.
