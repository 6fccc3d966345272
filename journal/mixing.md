# Which multipliers a relay mixes with

**A relay mixes with small multipliers, always takes in its newest row, and mixes from the source once it has decoded.** Larger multipliers make coefficients
overflow, which wastes more pieces than it saves.

## The problem

Coefficients are 16-bit integers, because 32 field elements would fill the datagram. So multipliers must be small, and
small random multipliers are sometimes dependent: the receiver gets a valid piece that teaches it nothing. Larger ones
cure that, but make coefficients grow faster, which costs 4 bytes a piece for each bit and in the end overflows. The
target was under 0.5 % of useless pieces, counted while the receiver lacks something that the sender holds.

All figures are simulated on coefficients alone: a line of eight relays with 30 % loss on each hop. A relay learns its
rows a burst at a time, and sends 1.43 pieces for each. `cargo bench -p rhizome-codec -- recoding` runs the chosen design.

## What we tried

First with unbounded coefficients and relays that never decode, 300 generations for each cell. "Short" is how often
three mixes of three rows fail to span them.

| Multipliers | Useless %, bursts of 1 / 4 / 10 | Bits after eight relays, bursts of 4 | Short % |
|---|---|---|---|
| −1, 0, 1 evenly | 7.1 / 3.3 / 0.9 | 13.3 | 40 |
| The newest row never 0; others 0 one time in 4 | 1.4 / 3.4 / 0.7 | 14.4 | 40 |
| The same, 0 three times in 8 | 1.7 / 3.2 / 0.7 | 13.5 | 37 |
| The same, 0 half the time | 2.1 / 4.5 / 1.1 | 12.5 | 44 |
| −2 to 2 | 0.6 / 0.8 / 0.2 | 20.4 | 14 |
| Up to ±4 on the three newest rows | 0.2 / 0.5 / 0.1 | 20.8 | 5 |

The last row looked like the answer, since what a receiver lacks lies mostly in the newest rows. It was a wrong guess.
With the real limit of 16 bits the later relays overflow and must mix few rows or none, and the useless share rose to
8.1 / 8.9 / 5.9 %. Using the large multipliers only below 8, 10 or 12 bits never won all three columns back. Growth is
the greater danger.

## What we chose

The newest row always takes part, and the others are left out three times in eight. Multipliers go up to ±4 only for
two or three small rows, or a source of at most 12 pieces, where signs alone repeat too often. On overflow a
relay starts from a random row and takes in the others that still fit.

| Burst | Sent for each row | Useless %, never decoding | Useless %, decoding at full rank |
|---|---|---|---|
| 1 | 1 | 0.005 | 0.001 |
| 1 | 1.43 | 1.7 | 1.5 |
| 4 | 1.43 | 3.7 | 3.1 |
| 10 | 1.43 | 0.8 | 0.13 |
| 20 | 1.43 | 0.09 | 0.001 |

The target is met when a relay sends one piece for each that it learns, and for bursts of 10 or more from relays that
decode. **It is missed for short bursts**, where the receiver is always within a dimension or two of the sender.

Those misses fall in the middle of a generation, and later pieces make them up. The one that costs a round trip is the
last dimension. There a relay that has not decoded wastes 8 to 18 % of its pieces in bursts of up to 10, and one that
mixes from the decoded source wastes under 0.03 %. So a relay should switch to the source as soon as it has it.

The rank tracker works modulo 8,191, so that sixteen values fit an AVX2 register with room for unreduced sums. It calls
about one last piece in 8,191 useless when it is not, which is most of that 0.03 %.
