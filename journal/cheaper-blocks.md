# Trials towards a cheaper block

**No single idea halves what a block costs, and neither would a new data path. Several small ones add up, so we take them all, in place.**
[The machines are busy](where-the-time-goes.md), and these trials looked for work to remove. All were rough patches to `a8bd9de4` or a bare prototype, made before the work on 0.6.0.

Time does follow work. On 24 real machines with IFMA, a patch with patient leaves, sparse bursts, wider pieces and rarer reviews ran in turns with 0.5.0. The hosts took 12 and 13 % without it and 9 and 8 % with it, which may explain some of the gain.

| 137 real nodes | p50 | p99 | A node's CPU, ms | Datagrams |
|---|---|---|---|---|
| 0.5.0 | 857; 889 | 1,320; 1,476 | 273; 287 | 22,467; 23,421 |
| The patch | 767; 796 | 1,222; 1,074 | 248; 245 | 21,415; 21,607 |

## A relay's CPU

These are real: 12 nodes with IFMA on a busy host, 30 % loss, single datagrams. Two identical nodes differed by 7 %, and two prototypes by 3 %.
The prototype checks homomorphically, but has no overlay, congestion control or API.

| ms a block | The node | The prototype | With the first six ideas below |
|---|--:|--:|--:|
| Checks and commitments | 46 | 45 | 44 |
| Decoding | 24 | 31 | 18 |
| Mixing | 14 | 11 | 5 |
| Cipher | 13 | 11 | 9 |
| Restoring and hashing | 10 | 5 | 5 |
| The kernel | 52 | 40 | 38 |
| Store and client | 18 | 5 | 5 |
| Timers and feedback | 28 | 2 | 2 |
| Intake and the rest | 47 | 21 | 20 |
| **All** | **252** | **171** | **145** |

The bare prototype still takes two thirds of a whole node, so a rewrite would win little.

| One idea in the prototype | Its CPU, three runs | Price |
|---|---|---|
| Patient leaves, which get a generation only once their parent has decoded it | 0.96; 0.89; 0.91 | Recoded pieces fall from 38 to 18 % (simulated). |
| A first burst of sparse pairs, `± xᵤ ± xᵥ` | 0.94; 0.89; 0.90 | 0.005 dependent pieces a generation, or 0.1 without loss |
| Pieces of 44 elements | 0.94; 0.97; 0.99 | Smaller coefficients, and only IPv4 fits |
| One mix for all children | 0.97; 1.03; 0.94 | |
| GMAC in place of encryption | 0.98; 1.00; 0.96 | Anybody can read pieces. |
| Hashing as generations complete | 0.97; 0.99; 1.00 | |
| **Those six together** | **0.81 to 0.86** | |
| Turns of 8 ms | 0.96; 0.94; 0.96 | Delay |
| Checks of 64 pieces | 0.92; 0.90; 0.93 | Rejected: over 20 bad pieces are examined. |
| A hash that accepts generations of 32 | 0.97; 0.92; 0.95 | Rejected for the same reason |
| `sendmmsg` | 1.00; 1.08; 0.96 | No gain. io_uring read a datagram in 1.80 µs, and `recvmmsg` in 1.82. |
| Generations of 16, and of 20 | 1.06; 1.05; 1.06, and 1.03; 1.01; 0.98 | 6 and 4 % more bytes |

**Hashes at the leaves pay only with wide trees.** With AVX2 the prototype took 218 ms. The six ideas made that 0.79 with two children for each relayed stripe, as a large mesh has, and 0.70 with six children.
Generations of 20 that a leaf accepts by a signed hash made it 0.72 and 0.61, for 870 more datagrams. Twelve neighbours allow only about three children.
The rule that keeps blame sound is that the hash only accepts, the curve alone blames, and nothing is sent on before it has passed the curve.

## Wide trees

Offers carried two bits of *reluctance*, which drew children to parents that already had some in that stripe. These are 240 simulated nodes, three seeds.

| | Generations sent on | From one decoded parent | Hops | p99 | Datagrams | CPU, ms | Recoded | p99 on shared machines |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 49 % | 26 % | 5.0 | 678 | 20,830 | 192 | 35 % | 1,286 |
| Patient leaves | 49 % | 60 % | 5.0 | 683 | 20,851 | 189 | 18 % | 1,288 |
| Wide trees | 32 % | 34 % | 4.8 | 679 | 20,803 | 189 | 29 % | 1,289 |
| Both | 32 % | 75 % | 4.8 | 680 | 20,864 | 186 | 11 % | 1,281 |

**By themselves they gain no time and save no datagram.** On 32 real nodes, both together took 0.96 of the CPU. Nobody can verify reluctance, and with a tenth hostile the p99 rose by 12 to 48 ms on all four seeds.
24 neighbours gave 82 % leaves, but added 1,300 datagrams and broke `neighbours`. Fixed classes of relays gave fewer leaves and more hops.

## Datagrams

All of this is simulated. Among 300 nodes a relay sent and received 21,270 datagrams for a block. Needed pieces were 15,400 of them, surplus pieces 2,520, manifests 910 and control 2,420.
We had hoped for 17,000, but with no surplus at all the floor is 16,300 (calculated). The best design reached **19,370 datagrams and 1.24 times the block**, from 1.30, at about the same p99.

| One idea, among 100 nodes | Datagrams | Blocks received | p99, ms | CPU, ms |
|---|--:|--:|--:|--:|
| Recoding in *stairs*, each new row plus or minus one earlier, so that coefficients fit 4 bits and a piece has 45 elements | −1,242 | −0.010 | +4 | −8 |
| Declining parity that will come too late | −261 | −0.017 | −1 | −2 |
| A precode in the field, which lets nearly full generations count | −114 | −0.009 | −12 | +5 |
| The precode, with thin margins at leaves | −393 | −0.033 | −4 | +4 |
| **All of those** | **−1,870** | **−0.058** | **+13** | **−5** |
| Failed: thinner bursts wherever there is slack | +194 | +0.010 | +6 | +12 |
| Failed: thinner bursts for relays | +92 | +0.001 | +117 | +9 |
| Failed: thin leaves without the precode | −144 | −0.016 | +120 | +3 |
| Failed: the precode with hardly any margins | −301 | −0.029 | +212 | +42 |
| Half the parity | −433 | −0.026 | +28 | −2 |
| Keepalives half as often | −229 | +0.006 | +7 | +2 |
| Pieces that span two generations, at best | −154 | −0.011 | −16 | −1 |

Waste moves: thin margins delay generations, and then more parity arrives. Only leaves can afford to wait, since relays' uplinks are as busy as the producer's.
The precode's main gain is 87 ms under bursts of loss. If its solve takes 20 ms with AVX2, as we guess, it costs more CPU than its datagrams save.
By calculation, generations of 62 save 290 datagrams and lose 400 to longer coefficients, and doing without repairs leaves 83 % of the rank after six hops.
