# The codec against AVX2's limits

**With AVX2 the codec costs a real relay 0.74 of what it did in the compact format, and 0.90 in the dense one. With IFMA and the compact format it is 0.83.**
That is 9, 4 and 5 % of the whole relay. The curve is now within about twice its limit, and is over half of what is left. So only fewer checks, or none at a leaf, can save much more.
The wire, the verdicts and the draws from the caller's generator are unchanged.

This supersedes the decode and the commitments' combs in [cheaper arithmetic](kernels.md), and the size of the generators' combs in [what is left in the arithmetic](arithmetic.md).

## The problem

The machines of the full-size run had AVX2 only, and were busy. With AVX2 the codec was over a third of a relay in our profiles. Most rows of the compact format are pairs `± xᵤ ± xᵥ`, and nothing in the codec gained by that.

All figures are real, from one virtual Zen 4 at 3.7 GHz whose cores were shared with much other work. It has IFMA, so AVX2 was chosen by `RHIZOME_KERNEL`. No figure is from a processor that lacks AVX-512.

## The roofline

The core starts four vector operations of 256 bits a cycle, as a loop of them showed. The limit is our count of a method's vector operations at that rate, with no move, branch or miss.
A product of two coordinates in four lanes is 145 operations, a square with its carry 131, and an addition of points about 1,400.

Times are µs at 45 elements a piece, from `ROUNDS=1 EVICT=24 cargo bench -p rhizome-codec -- mesh`. Each is the best of six processes, with the median in brackets. A cold call follows a read of 24 MiB.

| AVX2 | A block has | Count | Limit | Before | Now | Now, cold |
|---|--:|---|--:|--:|--:|--:|
| Read 32 commitments | 200 | 8 × 251 squares | 20 | 42 (52) | 30 (34) | 39 (46) |
| Check one pair: the generators' sum | 150 | 319 additions, 52 doublings | 35 | 76 (87) | 71 (83) | 91 (99) |
| Check 22 pairs and 10 dense rows with it | 200 | 149 additions more | 51 | 81 (109) | 94 (107) | 118 (136) |
| Check four such generations, in six checks | | | 275 | 663 (914) | 485 (653) | 536 (719) |
| The weighted sum of 32 rows, by a profile | 230 | 10 for four words | 1.0 | 3.5 | 2.0 | |
| Decode 22 pairs and 10 dense rows | 200 | 8 roots | 6.5 | 64 (86) | 27 (37) | 62 (74) |
| Decode stairs of pairs | | 10 or 11 roots | 8 | 64 (75) | 31 (36) | 56 (70) |
| Decode dense rows | | 24 roots | 17 | 67 (85) | 58 (69) | 81 (113) |
| Mix 31 pairs and 15 dense rows | 200 | | 4.3 | 17 (23) | 16 (20) | 38 (45) |
| Mix one pair alone | | | 0.1 | 5.2 (5.9) | 1.8 (2.2) | 6.7 (8.1) |
| Parse 32 pieces | 230 | a copy of 46 KB | 0.4 | 3.1 (3.7) | 3.2 (3.8) | 7.2 (15) |
| Rank, 32 rows | 230 | 1,850 products | 0.6 | 8.4 (9.7) | 7.0 (8.2) | 9.0 (12) |
| Restore 16 generations, at 42 elements | 1 | 1,700 products of a generation | 1,800 | 6,500 | unchanged | |
| Read a producer's generators | 0 or 1 | | | 1,918 | 1,173 | 1,230 |
| Commit to a generation | 200, at the producer | 408 additions | 55 | 120 (180) | 110 (133) | 123 (135) |

The code of parsing and of the rank did not change, so those rows show the noise. A busy sibling thread makes everything 1.3 to 1.5 times as slow.
45 elements still cost 48 wherever a row lies in vectors. We estimate that the last element alone would cost as much in scalar code.

## What helped

The benchmark ran each commit in turns. These are its best warm times, with AVX2 unless they say otherwise.

**Peeling.** A row with one unknown piece gives it by additions. When no row does, a piece is declared a root, and only the roots go through the integer tableau.
So one method serves singles, pairs, stairs and even dense rows, of which it solves a quarter. The tableau's denominator is inverted in 64-bit arithmetic.
A decode of pairs went from 64 to 37, of stairs from 64 to 37, and of dense rows from 67 to 62. A coefficient above 8 turns peeling off.

**Checking piece by piece, with sparse weights.** A weight need only be hard to guess. Ten signed powers of two, no two adjacent and all below 2^51, have 2^40.4 values.
They multiply a point in ten additions with no table, on the doublings that the generators need anyway. A pair's own commitment takes one addition more, and a dense row's about twenty.
So a generation costs about 600 additions however it is cut into checks. Its combs cost 260 to build and 370 for each check. They are now built only if a check's pieces are cheaper through them.

| Read and check four generations | Combs | By piece | IFMA, combs | By piece |
|---|--:|--:|--:|--:|
| Pairs and dense rows, in three checks | 524 | 476 | 346 | 313 |
| The same in six | 815 | 738 | 580 | 464 |
| Dense rows, in three checks | 527 | 586 | 353 | 355 |
| The same in six | 866 | 811 | 577 | 518 |

These include the nine teeth below. Dense rows in long runs gain nothing, or lose: in a quieter minute the third row was 508 against 504.
We had guessed that the commitments' side would halve. Half-empty vectors, an eighth product in each addition and the bookkeeping took part of that.

A weight is drawn from one 64-bit word by Floyd's algorithm. The compiler checks that no value is likelier than 2^-40, and the rest of [the argument](../docs/security.md) is as before.
The weights are longer, so an equation takes 1,024 pieces and no longer 65,536.

**One product, called seven times.** Inlined, an addition of points was 2,400 instructions with 275 spills. As calls, with each factor made a float once, three checks of four generations went from 356 to 314.
The call alone gave 5 %. IFMA is unchanged.

**Nine teeth at most.** At 45 elements the old rule made combs of ten teeth, and a table of 1.5 MB. Nine are 3 to 9 % slower warm and no slower cold, and a new producer's table went from 2,209 to 1,555.
Leaving dalek's copy of the points until a piece is refused took it on to 1,173.

**One signed sum, reduced once.** Mixing and decoding share it. The top limb nearly always gives the quotient, a pair takes no branch on its signs, and the way to the core leaves small sums unreduced.
In turns by itself, a decode of pairs went from 29 to 24, a burst from 15 to 13, and three checks from 304 to 288. The last is the weighted sum, with four products a word for six.

**Touching the table's pages first.** A real relay spent 3.6 ms a block on the check's prefetches. We infer that each of 200 pages waited for its own page walk.
One prefetch for each page at the start took the median cold check from 152 to 130. In a relay the loop fell to 1.8 ms, but the function with the new prefetches rose to 1.2.

**Reading only what is used.** A run loads only the rows that it takes, and a run of surplus pieces shares one load: five cost 4.1, where one costs 1.9.

## The result

Twelve real nodes on three shared cores, with 30 % loss and single datagrams, sampled as `scripts/cpu.py` does. The two builds differ only in these changes, and ran in turns.
The cores were full, so the times move with the host. The codec's share of all the other work does not. The Reed-Solomon library, 3 to 4 ms with AVX2, is in neither.

| | Codec, ms a block, before | Now | Over the rest, before | Now |
|---|---|---|---|---|
| AVX2, compact | 65, 58, 64 | 48, 51, 50 | 0.55, 0.57, 0.55 | 0.42, 0.42, 0.41 |
| AVX2, dense | 75, 75, 65 | 69, 63, 60 | 0.58, 0.60, 0.58 | 0.51, 0.53, 0.54 |
| IFMA, compact | 43, 44 | 37, 36 | 0.38, 0.40 | 0.33, 0.33 |

The median node took 209, 186 and 208 ms before, and 190, 198 and 200 now, in the first row. So whole nodes cannot show the gain in three runs.
Of 50 ms, the check's additions are about 22, square roots 6, decoding 7, mixing 6, the weighted sum with its rows 3.5, and parsing 2.6.

Twelve simulated nodes with payloads, a fifth of them hostile, gave the same report with both builds, in each format.
We broke the new code in ten ways, and nine failed a test. The tenth allowed four times as many pieces in an equation, for which the sums have room. Sixty-four times as many fail.

## What did not help

| Tried | Result |
|---|---|
| [Signed limbs that stay floats](../prototypes/float-limbs.patch), against `04ef4585`. The first multiply-add also sums the high parts, and a carried product is 135 operations for 181. | Slower as the compiler laid it out: 405 µs against 330. With small functions an addition took 475 cycles against 449. Our own schedules of the product took 59 to 63 cycles, and 39 without its loads and dependences, so we infer that its long chains fill the processor's window. |
| Those floats for the square roots alone | A square takes 36 cycles for 43. That is about 1 ms a block, for a second form of number under the check. Not kept. |
| Two products in lockstep | 620 cycles or more for an addition: sixteen registers are too few. |
| Prefetching a column's entries in one burst | A cold check took 172 against 153. |
| [A matrix to restore few generations](../prototypes/restore-by-matrix.patch), against `3fdf41fd` | 4.3 to 4.8 ms for 6.2 with eight missing, nothing at 16, and worse beyond. Crowded machines lack more than that. Not kept. |
| Slices of 1 KB for parity | Within the noise with AVX2, and slower with GFNI. |

Argued, and not built:

- **Restoring straight from all the sources** takes 199 products for each missing generation, so it wins only below about eight.
- **Affine additions with shared inversions** save a product in seven, which five inversions take back.
- **Scalar multiplications beside the vectors** could add one lane to four, but only on a core whose sibling is idle.
- **Weights that depend on each other** might need only 20 bits each. We found no proof for three errors or more.
