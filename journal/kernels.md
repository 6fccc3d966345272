# Cheaper arithmetic in a relay

> **Partly superseded** by [what is left in the arithmetic](arithmetic.md), and its decode and combs by [the codec against AVX2's limits](avx2-roofline.md).

**The codec costs a relay a fifth less with IFMA and a quarter less with AVX2. The whole process takes 0.97 and 0.89 of what it did, so arithmetic alone
does not reach the aim of 0.7.** With IFMA the codec is now 35 of 170 ms, and much of that is waiting for memory. Restoring a block no longer grows with
the square of what is missing. Neither the wire nor the mesh's behaviour changed.

This supersedes Straus's method in [curve arithmetic](curve-lanes.md), the small matrix in [spares](spares.md), and what [CPU](cpu.md) and
[three relays to a machine](stand-in.md) say of prefetching. All figures are from one machine, a virtual Zen 5 on a shared host.

## The problem

[Three relays fill two cores](stand-in.md) while a block passes. In a profile of 12 nodes with single datagrams, the codec was 45 of a relay's 185 ms with IFMA,
and 100 of 245 with AVX2. We looked for work that is done more than once, and for instructions that wait.

For AVX2 we hid AVX-512 from each process's `CPUID`, so dalek, BLAKE3 and AES-GCM took their older paths too. No figure is from a processor that really lacks it.

## What helped

`cargo bench -p rhizome-codec -- units parity` repeats these. Times are µs, the best of several runs.

| | IFMA, before | After | AVX2, before | After |
|---|--:|--:|--:|--:|
| Parse a generation's commitments | 13 | 16 | 32 | 39 |
| Check 10 pieces of one generation | 37 | 32 | 97 | 83 |
| Each further generation in a check | 12 | 6 | 33 | 16 |
| Decode a generation of the producer's mixes | 33 | 26 | 109 | 80 |

**Combs for commitments.** A generation is in about three checks, and Straus's method made its multiples for each. Now four commitments share a comb of eight entries, made when
the manifest is parsed, and both sides of the check are one sum of table entries. A generation takes 47 vector additions for 72, and 8 KB for 4. By count, five teeth would
save nothing more. Square roots are taken four vectors in turn, which pays back part of the tables in the benchmark, but barely shows in a running relay.

**AVX2's product kept in registers.** The compiler made all 50 partial products first and spilled most of them. Fixing their order took the stack's moves from about 48 to 16.

**Scaling a decode's sums unreduced.** Each element went through two Montgomery reductions, a chain of ten dependent steps each with AVX2. Now the limbs of the unreduced sum
multiply shifted copies of the scale, and two steps are left. With AVX2 the two kernels fell from 24 ms a block to 18.

**Forney's formula for restoring.** The solve multiplied each residue into each missing generation, on every node's path to delivery, and crowded machines lack up to 60.
It is now two of the code's own transforms. The usual dozen costs about the same, and eight cost a little more. These are ms, with 64 parity generations:

| Missing | 1 | 8 | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|
| The matrix | 2.0 | 2.2 | 2.8 | 5.2 | 12.8 |
| Forney's formula | 2.0 | 2.5 | 2.8 | 3.1 | 3.2 |

**Prefetching a little at a time.** We guessed that the check's weighted sum was slow for its scalar loop, and put it into vectors. It took 3.6 ms a block where it had taken 3.1:
the time was cache misses. Prefetching all rows first gave 2.4. Those prefetches took next to no time and the loads still waited, so we infer that the processor drops a long burst.
Two cache lines ahead in each row gave 1.2. Mixing and decoding now fetch two rows ahead.

## What did not

| Tried | Result |
|---|---|
| Verifying manifests' Ed25519 signatures in our curve lanes, from tables of the producer's key (`55a7ed2`) | 7 µs with IFMA and 10 with AVX2, against dalek's 29: about 5 ms a block. It agreed with `verify_strict` in every test. **Reverted**: signatures are the root of trust, and that is too little for a verifier of our own. |
| A pool of payloads for each thread, newest first | Allocating and unpacking took 3.9 ms for about 3.3. The wait moved to the pool. |
| Unpacking a piece without editing its `Arc` | 1.8 ms for 1.5. |
| Huge pages, a fourth time | 2 to 3 % fewer samples once warm, but 180 and 190 ms against 181 and 184 over 16 blocks, and 15 to 20 MiB more. |
| Never returning memory to the system | The same page faults. They come in a node's first five blocks, while it grows to 70 MiB. |
| Horner's rule for the restoring matrix | Still quadratic: 10 to 13 ms for 64. |
| The new weighted sum for surplus pieces too | 1.7 µs for 1.3, and four times as long in the portable kernel. |

Argued, and not built:

- **dalek's `verify_batch`** does not promise to accept just what `verify_strict` does, and neighbours must agree on what is a forgery. Keeping the parsed key would save under 1 ms.
- **Ten teeth for the generators** would save a fifth of their additions, for tables four times as large. Today's already miss the cache.

## The result

`1850b35` with the old codec and the new. Twelve nodes on eight cores at the target load, with single datagrams. CPU is the median node's, in ms a block.

| | Old | New | p99, old | p99, new |
|---|---|---|---|---|
| IFMA, side by side | 186, 179, 208 | 180, 176, 197 | 652, 637, 1,019 | 624, 657, 987 |
| IFMA, in turns | 182, 193, 195 | 184, 188, 196 | 676, 716, 718 | 684, 680, 873 |
| AVX2, side by side | 259, 253, 254 | 234, 226, 221 | 749, 718, 699 | 788, 671, 695 |
| AVX2, in turns | 275, 275, 253 | 228, 252, 238 | 1,039, 734, 843 | 713, 899, 728 |

Runs in turns cannot show the gain with IFMA, and no row shows one in the p99, as these cores were not short. In the profiles of the runs side by side, the codec went from
45, 42 and 50 ms to 35, 34 and 40 with IFMA, and from 99 and 101 to 77 and 75 with AVX2. One profile of the third pair was lost.

To see that the tests bite, we broke the new code in nine ways. Seven failed a test. One more does now, and the last was a factor that is always one.

## dalek's AVX-512 flag

dalek compiles its AVX-512 backend only under a `--cfg` flag. We set that in `.cargo/config.toml`, which Cargo reads only in a clone.
So an installed binary and every embedding program differed from the build that we measured, and the docs asked users to pass the flag.

The flag predates our own curve lanes, which now check every piece and need no flag. That backend was left with signatures and link proofs.

| Real, on a shared machine with IFMA | With the flag | Without |
|---|---|---|
| One signature check, the median of 9 alternating runs | 36 µs | 59 µs |
| The same, best and worst | 29 and 37 µs | 44 and 78 µs |
| That backend's samples in `perf` of `devnet --nodes 8 --blocks 6` | 15 of about 10,000 in the nodes' threads | not run |

So the flag saved about 0.1 % of a node's CPU at 8 MiB. With small blocks its share must be larger, at 23 µs a signature; we did not measure that.
We deleted it, and the warning in `config check`. Checking signatures in our own lanes would win that back, at the price of more unaudited cryptography.
