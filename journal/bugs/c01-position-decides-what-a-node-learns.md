# C1, C2, C7, C19, U7, P2, R1. A node whose host is absent or behind never catches up

**Status:** fixed. **Found by:** outside review.

**How it showed.** An island after a partition, a validator behind plain sentries or among plain relays, a follower with one stuck pin, and
a wiped node after all had restarted with position 0 each stayed behind for good, and said that they were ready. A follower lost half of the
blocks of a fast chain.

**Cause.** A node borrowed the median of the positions that its neighbours' hosts had given. Neighbours with no host or a stale one held
that down, borrowing ended for good once the host had caught up, and pruning by it lagged by 10 to 20 s.

**Fix.** The borrowed position is gone. Keepers sign bulletins of the heights that their hosts have entered, and every node pulls them from
its neighbours. They carry a number and no date, so no clock is needed. A keeper signs only its own host's word, so a wrong position does
not sustain itself. The disk remembers the bulletins and which blocks were entered, for when all restart. Without the bulletins, `zeroes`
still broke: of its two keepers one is wiped. A node that has a host never prunes past it.

**Test.** `crates/rhizome-lab/tests/control_plane/returning.rs` and `hostless.rs`, the tests in the mesh's `bulletins.rs`,
`a_follower_goes_on_when_the_validator_beside_one_of_its_pins_stops` in `crates/rhizome/tests/processes/position.rs`, and `audit/hosts.py
island sentries stuck_pin fast_follower`, 3 runs of 3. On a busy machine the last reached only 9 blocks a second, so for fast chains the
evidence is simulated. `zeroes` held in 1 run of 1. The signing half of P2 and R1 is [S2](s02-wiped-producer-signs-an-old-height.md).

**Cost.** If over a third of the keepers are given a wrong position, nodes without a host follow it at once, where they waited 10 s, and only restarts bring them back. Two new frames, and two unsynced files, `entered` and `bulletins`, each written up to once a second. A trusted producer's network
sends none unless hosts speak. All figures are simulated, one seed each. With 130 producers and 1 MiB every 2 s at 20 % loss, the median
node received 1.353 times the block against 1.350 without bulletins, and used 39.4 ms of CPU a block against 38.3. At 30 % loss a relay's
position lagged the hosts' by 0.2 s at the median and 0.8 s at worst among 12 nodes with 4 keepers, and by 3.4 s and 6.4 s among 400 with
127. Among 3,000 with 127 it was 4.0 s and 7.2 s. Blocks are late at a node without a host unless the horizon covers that. A hostile keeper
can add 500 bytes to each of a node's ten answers a second, up to four frames.
