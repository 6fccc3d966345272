# Curve arithmetic with a point in each lane

> **Partly superseded:** Straus's method for the commitments (see [cheaper arithmetic](kernels.md)), and the AVX2 product (see
> [three relays to a machine](stand-in.md)).

**Our own curve code, with one point in each vector lane, cut a relay's curve work from about 119 to 33 ms a block with IFMA.** AVX2 gained far less.

## The problem

A relay's whole process has 200 ms of CPU for a block, and took 230 to 300. In a running mesh it makes about 310 checks
a block, which touch a generation about 600 times, and it decompresses 6,341 commitments. At 195 µs a check, 47 a touch
and 4.7 a point, that is 119 ms on the curve. Fewer and larger checks would cost latency at every hop.

dalek's IFMA code spreads the four coordinates of one point over four lanes, and decompresses with no vectors at all.
We always have dozens of independent points, so we can give each lane its own, with no shuffles inside an addition. We
looked for a crate that does this for ristretto255. We found IFMA field code private to general cryptography libraries,
and nothing that offers these operations. So we wrote it, having once decided against it, on the condition that it at
least halved the curve work.

## What was built

It is in `crates/rhizome-codec/src/kernel/curve`. It was written for IFMA, and later [given AVX2 too](#the-same-code-on-avx2).

- **Coordinates** have five limbs of 51 bits, and every operation ends with a carry, so there is one bound to reason about.
- **`<y, G>`** uses a signed comb with eight teeth: 128 entries for each generator, 32 additions for each eight
  generators, and 32 doublings in all. A doubling costs the same for one lane as for eight, which rules out plain windows
  with their 250 doublings. The tables take 16 KB a generator.
- **`Σ cᵢ Cᵢ`** uses Straus's method with signed digits of three bits. Bos and Coster's method, which dalek's path keeps,
  needs fewer additions, but each depends on the last. Tables of multiples are made for each check, since keeping them
  would take 4 MB a block.
- **Decoding** follows RFC 9496 in every lane.

dalek remains the path without AVX2, and it has the last word on anything that the lanes refuse.
[docs/security.md](../docs/security.md) says what that leaves to trust.

## What it gained

One core of a busy shared Xeon, best of many runs. `cargo bench -p rhizome-codec -- units sizes` repeats them.

| | dalek | Lanes | Gain |
|---|---|---|---|
| Decompress 32 commitments | 149 µs | 21.6 µs | 6.9 |
| Check 10 pieces of one generation | 240 µs | 78 µs | 3.1 |
| Check 10 pieces of each of two | 292 µs | 99 µs | 2.9 |
| Check 10 pieces of each of eight | 547 µs | 236 µs | 2.3 |
| Read 42 generators (the lanes build their tables now, dalek at first use) | 0.4 ms | 1.3 ms | |
| Decompress and verify a block, 80 pieces a check | 70 ms | 20 ms | 3.4 |
| The same, 20 pieces a check in runs of 10 | 148 ms | 48 ms | 3.1 |

A check then cost about 54 µs, plus 20 for each generation, plus 0.3 a piece. By those figures the 119 ms above become
33. [Threads](threads.md) has what running nodes use. Since the two sides of a check share their doublings, it costs
**44 µs, plus 20 for each generation, plus 0.3 a piece**.

We had guessed five to ten times on each part, and only decompression reached it. An addition of eight points is some
1,100 vector instructions, of which 400 multiply, and only two ports take 512-bit work. That is about 0.2 µs, against
about 0.1 for one point in dalek. The commitments gain least, because Straus's method makes more additions.

## The same code on AVX2

AVX2 has since come to [multiply limbs as floats](stand-in.md#what-helped).

Processors without IFMA had gained nothing, and forty nodes on an AMD EPYC broke the footprint. AVX2 multiplies only 32
bits, for which the usual form is ten limbs. But that would have meant second versions of addition, carrying, comparing
and reading, with bounds of their own. So AVX2 keeps the five limbs and cuts them in halves only inside a product. An
instruction set is then one small trait, `Lanes`, and everything above it is shared, has no `unsafe`, and passes the same
tests with four lanes and with eight. Decoded points and the comb's tables are plain numbers that either can read.

| One core of the EPYC, best of many runs | dalek | Four lanes |
|---|---|---|
| Decompress 32 commitments | 160 µs | 64 µs |
| Check 10 pieces of one generation | 275 µs | 181 µs |
| Check 10 pieces of each of two | 333 µs | 243 µs |
| Check 10 pieces of each of eight | 642 µs | 590 µs |
| The benchmark's whole relay | 178 ms | 140 ms |

We had guessed 2.5 times on a check's fixed cost, and got less than 2. A generation costs no less than before, about
58 µs: with four lanes, Straus's further additions eat all that the lanes save.

**The target of AVX2 within 1.6 times IFMA is missed**, and the benchmark says so: 157 ms against 58 on the Xeon, or 2.7.
Decoding is 87 of those 157, and would nearly miss the target alone. Two attempts on its 433 µs a generation failed:

- Summing 15 of the 45 Karatsuba products at a time, so that the sums might stay in registers: 544 µs.
- Keeping each line's 45 operands between sums, eight positions to a register: 450 µs. It saves a third of the
  arithmetic, but the operands take 640 KB, and we suppose that fetching them costs as much.

The coefficients are small, so the multipliers of a fraction-free elimination are short. [Decoding now uses that](cpu.md).

## What else was tried

- **Multiplying by 19 with shifts and additions.** The compiler recognised it, and made two 32-bit multiplications and
  two shifts of it, all on the multiplier's port. Written with a rotation it mostly stays as it is. Decompressing 32
  points went from 25 to 21.5 µs, though the load on the machine differed between those runs.
- **Carrying only before a multiplication.** Leaving out five of the fifteen carries in an addition took a check of two
  generations from 95.7 to 91.2 µs. That is 1.4 ms a block, for a second set of bounds in the code on which soundness
  rests. Not kept.
- **Prefetching the comb's entries.** With 4 MB of other data written between checks, the median check takes 99 to 102 µs
  with it and 106 without. With a warm cache it costs about 1 µs. Kept, since a node's cache is not warm.

To see that the tests bite, we broke the code in ten ways, one at a time: each of the five refusals in decoding, two
parts of the identity test, the count of digits, the final reduction, and dalek's confirmation. Each failed a test.

## The producer's commitments

A commitment is one multiple of the base point, by a scalar that depends on the trapdoor. dalek's constant-time code took 13 µs for each,
and 83 ms for a block, which is longer than a fast uplink needs to send it. The lanes now do four or eight at a time (`base.rs`).

- The scalar is read in 51 windows of five bits, as odd digits from −31 to 31. That is 51 additions and no doubling, from a table of 104 KB that
  all producers share. No digit is zero, and a constant first term takes the place of making the scalar odd, so nothing depends on its parity.
- Each of a window's 16 entries is read and masked. A permutation could pick one in a single instruction with AVX-512, but we would have
  needed new `unsafe` code for each instruction set, for what we estimate at a fifth of the time.
- The doubles of a generation's points are encoded with one inversion, as dalek does it. A piece of zeros commits to the identity, which would
  spoil that inversion for the others, so it is masked.

| One core of a shared EPYC with IFMA, best of 15 | dalek | AVX2 | IFMA |
|---|---|---|---|
| Commit to a generation of 32 pieces | 407 µs | 170 µs | 79 µs |
| The same for a block of 199 | 81 ms | 34 ms | 16 ms |

A test compares every digit in every window with dalek. The code has no branch or address that depends on a scalar, but we have not measured its timing.
