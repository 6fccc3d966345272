# What is left in the arithmetic

> **Partly superseded:** the decode, and the size of the generators' combs (see [the codec against AVX2's limits](avx2-roofline.md)).

**A check costs about 0.9 of what it did, a decode 0.93 with IFMA and 0.70 with AVX2, and restoring a block 0.64 with GFNI.** By the profile's shares that is at most
3 % of a relay with IFMA, and about 5 % with AVX2. That is an estimate: whole nodes vary by more from run to run. The curve is now bound by the multiplier and by cache
misses, so only fewer checks can save much more. The way to the disk and to the client is unchanged. So are the wire and all that the mesh decides.

This follows [cheaper arithmetic](kernels.md) and [curve arithmetic](curve-lanes.md), and supersedes the latter's generator combs and its one bound on limbs.

## The roofline

Of a relay's 296 ms for a block on a busy host, the checks' curve work took 27, reading commitments 11, decoding 22, restoring 8, hashing 4, the disk 10 and the client 9.

The machine is a virtual EPYC that runs one 512-bit multiplication a cycle, or two 512-bit instructions of any kind. An addition of eight points has 358 multiplications,
and took about 400 cycles. So a check can gain little but by making fewer additions. It must take in 42 scalars of 253 bits, and 32 multipliers of about 44 bits
for each generation. An addition takes in as many bits as its comb has teeth, and each tooth doubles a table.

## What helped

The host's load changed these times twofold, so we linked the codec of `9de79311` and the new one into one throwaway program, and called them in turns. Each figure is new
over old, the median of five processes, with the second-level cache emptied before each call. In brackets, from three processes, 24 MB were read before each call.
`cargo bench -p rhizome-codec -- units parity` times the same operations warm.

| | IFMA | AVX2 |
|---|---|---|
| Check 10 pieces of one generation | 0.88 | 0.85 |
| Check 10 pieces of each of two | 0.91 (1.00) | 0.89 (1.00) |
| Read a generation's commitments | 0.99 | 1.00 |
| Decode the producer's mixes | 0.93 (1.01) | 0.70 (0.81) |
| Restore 13 generations of 8 MiB | 0.64 (0.65) | 1.03 (1.02) |

With all caches cold a check or a decode takes up to twice as long or more, and most of the gains are lost in that.

**Generator combs that share the doublings.** The commitments need about 44 doublings, and the generators used only the last 32. A scalar is now five words of 51 bits.
The 210 words of a row are dealt to 24 combs of nine teeth, which is three whole vectors: 153 additions, where 42 combs took up to 192. The table grew from 672 to 768 KB.

**One carry for a sum of products.** An addition now makes eight carries, where it made fourteen. We had once refused this for its second set of bounds. Each bound now has a type, and only a
carried number can be multiplied.

**Winograd's inner product in a decode.** `w y + w' y' = (w + y')(w' + y) − w w' − y y'`, and the last two terms are shared by a whole row or column. That halves the
multiplications. Limbs are cut to 51 bits, so that a weight can be added. AVX2 multiplies them as floats, as its curve code does. The sums are packed strip by strip, and no longer pass through a second buffer.

**GFNI for parity.** The Reed–Solomon library takes an engine of ours, in which a product is two instructions for 32 symbols. Its own engine needs 8 MB of tables,
which took 18 to 28 ms to build at the start; ours takes 0.8 ms. Nearly half of a restore is now the copy of the block out of main memory.

**An aligned stack.** One binary's AVX2 check took 0.83 of the old time in some processes and 0.99 or more in others. The compiler spills vectors without aligning the frame, so
the place of the stack decides whether they straddle cache lines. With the frame aligned, no process of eleven was above 0.92.

## Why the check is as sound

The equation, its weights of 40 bits and their secrecy are untouched, so a bad batch still passes with probability at most 2^-40. Only the way in which `<y, G>` is summed has changed.

- A scalar `k` is made odd by adding ℓ if need be, and is then below 2^254. It equals `Σ ± 2^i` over 255 places, with the bits of `(k − 1) / 2 + 2^254` as signs. Word `w` of those
  signs multiplies the tooth `2^(51 w) · 2 G`.
- No single word can stand for zero, and a generator's teeth may lie in two combs. So a row narrower than the generators is padded with zeros, written as ℓ, until it ends where a comb does.
- A product's limbs are below 2.1 · 2^58 in both kernels. A difference adds 512 p, whose limbs are nearly 2^60, so no limb is negative or reaches 2^61.

Tests compare each of these with dalek or with big integers, and the GFNI engine with the library's plain one for every constant. dalek still confirms every refusal.
We broke the new code in six ways, and each failed a test.

## What did not help

| Tried | Result |
|---|---|
| Eleven teeth with AVX2: a sixth fewer additions for the generators, from 2.6 MB | No faster, and a new producer's table takes twice as long. |
| Combs of at most eight teeth, for the cache | 0.96 to 1.01 of the old time, warm or cold. |
| Leaving two small loops to the compiler's vectoriser | One stayed scalar, and ate all that Winograd's identity saved with IFMA. |
| A decode's weights on the stack | No change. |

We had guessed 0.72 for the check from counts of instructions. A busy sibling thread and cache misses take much of such gains.

For the disk we replayed a block's writes and syncs in a script, 25 times each in turns. Today's pattern costs 4.05 ms of CPU.

| Variant | ms |
|---|--:|
| `fallocate` first | 4.03 |
| Batches of 2 MiB | 4.12 |
| No partial pages through the cache | 3.94 |
| One `pwritev` for a small batch | 3.84 |
| A huge page as the buffer | 3.63 |
| Small batches written directly too | 3.43 |
| All of those but `fallocate` and the huge page | 2.76 |

The best saves 1.3 ms, and would make a delivery wait behind more direct writes. We took none. Half of the client's cost is the kernel's copy into the socket.

Argued, and not built:

- **Affine additions with shared inversions** take six products for seven. But each level needs an inversion, and the formulas have special cases.
- **A point for each piece, weighted afterwards,** beats a generation's combs only for six pieces or fewer. A check has about 13 of a generation.
- **Commitments without a square root** need 64 bytes each, so a manifest would no longer fit a datagram. The roots are half of the time to read commitments.
- **Combs that are not normalised** save an inversion for each generation, and give most of it back in its three checks.
