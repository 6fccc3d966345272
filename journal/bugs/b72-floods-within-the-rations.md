# B72. What a hostile member can still make a node receive or send

**Status:** open. Nothing was built. **Found by:** the list of known bugs.

**How it showed.** In the lab's attacks, and by reading. None of these loses a block.

| Limit | Why it stays |
|---|---|
| A flooder that is replaced finds other neighbours. | Flooding leaves no proof that a third node could check. Believing a neighbour's word would let liars get honest members shunned. |
| [A `clogger`](m03-two-neighbours-take-every-batch.md) makes its victim receive seven times the blocks. | A receiver can drop a datagram only after it has used the line. |
| One member can take 40 Mbit/s of a sentry's uplink with messages. | That is the relay's common ration of 4,096 packets a second, which carries what honest members send beyond their own 64. The cure is to count relayed packets in the sentry's share for messages. That would drop honest votes on a narrow line, and was not tried. |
| A forged source gets up to 15 Mbit/s. | It gets no more bytes than the forger sent, so nothing is amplified. A node cannot tell it from a first caller before it has answered. [The amplification by votes](gd1-votes-go-to-a-third-party.md) is fixed. |

**Test.** `blocks_are_lean_beside_two_cloggers` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. Simulated at 10 % loss, the victim receives 6.7 times the blocks, and the median node 1.43.
[A25's test](a25-two-floods-draw-more-replies.md) shows the forged source. The flooder and the sentry have none: both stay within the rations, and no promise gives a tighter bound to assert.
`floods_replays_and_spoofs_get_no_honest_peer_blamed` and `a_flood_of_replayed_probes_draws_few_echoes` test the bounds that do hold.
