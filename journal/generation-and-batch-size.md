# How large a generation is, and how many pieces go into a check

**A generation has 32 pieces: fewer cost bytes, and with more the manifest would not fit a datagram.** A batch takes whatever has arrived, up to 20 pieces of
each sender.

Times are a relay's whole work for one 8 MiB block, on one core of a shared Xeon with IFMA, best of seven runs.
`cargo bench -p rhizome-codec -- sizes units` repeats them.

## Generation size: 32

A small generation is cheap to decode. A large one averages out loss: a sender that wants to be done without a round
trip must send extra, and the extra grows only with the square root of the size.

| Pieces | Relay, ms | Of which decode | Received / needed | Manifests a block | Elements a piece |
|---|---|---|---|---|---|
| 8 | 42 | 16 | 1.57 | 793 | 42 |
| 16 | 45 | 18 | 1.36 | 397 | 42 |
| **32** | 59 | 26 | 1.25 | 199 | 42 |
| 64 | not built | | 1.17 | 105 | 40 |

"Received / needed" is worked out, not measured: it is what arrives on average if a sender sends enough to finish 99
times in 100 at 30 % loss. The rows for 8 and 16 keep the width of 32, though their shorter coefficients would leave
room for one more element.

Halving to 16 saves 14 ms, which is under 1 % of a core at one block every 2 s. It costs a tenth of a block in surplus for the
same safety, and twice the signatures, manifests and status bytes. Bandwidth is what limits us, so that is a bad trade.
Doubling to 64 would save surplus, but the widest coefficients would take two elements from every piece, which gives
most of it back. The 64 commitments would also fill 2,048 bytes, so a manifest would no longer be one datagram. At 32
it is 1,024 bytes, and fits even at an MTU of 1,280.

## Batch size: whatever has arrived, up to 20 pieces a sender

A check costs about **44 µs, plus 20 µs for each generation that it touches, plus 0.3 µs a piece**. With AVX2 it is
about three times that. At first it was [dalek's](curve-lanes.md) 190, 47 and 0.5, on which these sizes were chosen. The pieces are
nearly free. What counts is how many checks there are, and over how many of them a generation is spread.

| Senders × pieces in a check | A generation arrives | Verify, ms | Relay, ms | Verify with dalek, ms |
|---|---|---|---|---|
| 8 × 20 | in one run | 14 | 57 | 31 |
| 4 × 20 | in one run | 16 | 59 | 39 |
| 2 × 20 | in one run | 20 | 63 | 57 |
| 1 × 20 | in one run | 29 | 72 | 90 |
| 4 × 20 | in runs of 10 | 22 | 65 | 50 |
| 2 × 20 | in runs of 10 | 26 | 69 | 68 |
| 2 × 10 | in runs of 10 | 44 | 87 | 118 |
| 4 × 5 | in runs of 5 | 66 | 110 | 147 |

The limit of 20 does not come from cost. A node promises to examine at most 20 bad pieces from a peer, and every bad
piece in a failed batch counts. So a batch can grow only by spanning senders and generations, and `verify` takes any
mixture of both. Beyond 80 pieces there is little left to gain; below 40 the fixed cost takes over. At 30 % loss a
300 Mbit/s link brings 40 pieces in a little over 2 ms, so a short wait is enough to stay out of the bottom rows, if senders keep a
generation's pieces together.

A failed batch is checked again for each sender, and the bad sender's pieces are bisected down to one. For four senders
that is 8 to 14 more equations, once, since the sender is then cut off.
