# How a relay checks a piece that it cannot decode

**A relay checks each piece against Pedersen commitments in ristretto255, in batches.** Of the options it alone needs no secret at the verifier, proves who sent
a bad piece, and fits the CPU.

## The problem

A relay mixes what it holds, and each piece that it sends takes in five eighths of its rows. One bad row therefore
spoils most of its output, and the next relay spreads that further. A hash of the block finds the damage only at the
end, and cannot say who did it. We want no honest node ever to send a bad piece, whatever the hostile ones know
together, and we want proof against the sender. So every piece is checked before it is mixed. An 8 MiB block is 6,341
pieces, and the whole node has about 200 ms of CPU for it.

Times are from one core of a shared Xeon with IFMA, best of several runs. `cargo bench -p rhizome-codec` repeats ours.

## The options

**Checking only at decode.** The producer signs a hash of each generation, and a relay decodes before it trusts. This
is the cheapest: our relay takes 39 ms a block without its curve work, and 59 ms with it. But the relay must then
either wait for a whole generation at every hop, or forward what it has not checked. And a wrong hash names no culprit
when several neighbours supplied the generation. It remains a possible fast path for generations that arrive whole.

**Null keys** [3]. Each node holds a few vectors orthogonal to the source's span, and a check is one inner product: 74
terms, a little over 1 µs at the 16 ns a term of our portable kernel. But the keys are secrets. They travel through
the same mesh, recombined by relays, and whoever learns a victim's keys can forge pieces that it accepts. Our hostile
nodes pool what they know and may surround a victim. A failed check also convinces nobody else. Not built.

**Homomorphic MACs** [4]. These cost the same inner product for each tag. With one key any verifier can forge, so the
broadcast form gives each node a subset of many keys, and holds only up to a chosen number of colluders. Tags grow with
that number. We must stand 60 colluders among 3,000, and the datagram has no room for that. The producer would also
have to hand keys to every node in private. Not built.

**Subspace signatures** [2]. One short signature rides on each piece and is mixed along with it. This is attractive
because there would be no manifest to lose. It needs a pairing curve, so we timed the parts of a check with `blst` on
BLS12-381, in a throwaway program:

| Part | Each | For a block |
|---|---|---|
| Decompress a piece's signature, without / with the subgroup check | 16 / 64 µs | 104 / 405 ms |
| Hash to the curve, once for each source piece | 66 µs | 419 ms |
| Multiscalar multiplication of 42 terms and two pairings, once a batch | 2,420 µs | 194 ms in 80 batches |

That is over 700 ms before any signature has been mixed, against our 70 with dalek's arithmetic.

**A homomorphic hash** [1], as Pedersen commitments in ristretto255. The producer signs `Cᵢ = <xᵢ, G>` for each source
piece, and a piece is valid if `<y, G> = Σ cᵢ Cᵢ`. Verifiers hold no secret, so collusion gains nothing and a failure
is proof. The same construction has been proposed for Ethereum [5], with pieces far larger than a datagram. Its costs
are 32 bytes of manifest for each 1,323 of block, and curve arithmetic.

## Making it cheap enough

| For a block | Plain | With dalek | [Eight points at a time](curve-lanes.md) |
|---|---|---|---|
| Check | 1,210 ms: 191 µs a piece, each alone | 39 ms: one equation for 80 pieces | 16 ms |
| Decompress the commitments | 30 ms | 30 ms | 4.5 ms |
| Commit | 1,125 ms | 88 ms, with the logarithms of `G` | |

Both shortcuts are in [1]. The batch uses 40-bit weights, which leaves the commitments with multipliers of about 45
bits. dalek's routines walk all 253 bits regardless, so that half of the equation uses Bos and Coster's method on top of
dalek's point addition. The shortcut for committing has a price: the producer can forge pieces of its own blocks.
[docs/security.md](../docs/security.md) says why that is tolerable.

The whole relay, beside the `rlnc` crate doing the same encoding and decoding in GF(256) with no check at all:

| Kernel | Total | Parse | Decompress | Verify | Rank | Recode | Decode |
|---|---|---|---|---|---|---|---|
| Portable | 280 | 1 | 30 | 42 | 2 | 15 | 189 |
| AVX2 | 157 | 1 | 13 | 43 | 1 | 12 | 87 |
| IFMA | 58 | 1 | 4.4 | 15 | 1 | 10 | 26 |
| `rlnc` | 39 | | | | | | |

The targets were IFMA within 3 times `rlnc`, and AVX2 within 1.6 times IFMA. This run gives 1.51, which meets the
first, and 2.68, which misses the second. With dalek's curve arithmetic the IFMA row was 108 ms, and both were narrowly
met, at 2.89 and 1.54; AVX2 has not become slower. Parsing is timed on datagrams that are in cache, as a socket leaves
them; from cold memory that adds 1.3 ms. The first row uses dalek's IFMA code for the curve.

## What went wrong on the way

- The first version trusted the compiler to vectorise plain loops. It summed payloads one word at a time (4.2 µs a
  piece, now 0.9) and vectorised the rank tracker across rows instead of along them (494 ns, now 77).
- The AVX2 decode stayed at 465 µs a generation whether a product took 75 multiplications or 45, because the 45 sums
  no longer fit in registers. Taking two terms at a time brought it to 430. Interleaving two reductions gained nothing.
- A decode sometimes took 171 µs instead of 131. The allocator was giving its 140 KB of scratch back to the system
  after every call, so the scratch is now kept.
- We first decided against writing the curve arithmetic eight points at a time in IFMA: it puts our own code where
  soundness lives, and helps one family of processors. But a running mesh makes far smaller checks than this benchmark,
  and missed its budget, so [we did it after all](curve-lanes.md).

## Sources

1. Krohn, Freedman and Mazières, [On-the-Fly Verification of Rateless Erasure Codes for Efficient Content
   Distribution](https://pdos.csail.mit.edu/papers/otfvec/paper.pdf), IEEE S&P 2004.
2. Boneh, Freeman, Katz and Waters, Signing a Linear Subspace: Signature Schemes for Network Coding, PKC 2009.
3. Kehdi and Li, [Null Keys: Limiting Malicious Attacks Via Null Space Properties of Network
   Coding](https://doi.org/10.1109/INFCOM.2009.5062036), INFOCOM 2009.
4. Agrawal and Boneh, [Homomorphic MACs: MAC-Based Integrity for Network
   Coding](https://crypto.stanford.edu/~dabo/pubs/papers/hommac.pdf), ACNS 2009.
5. [Faster block/blob propagation in Ethereum](https://ethresear.ch/t/faster-block-blob-propagation-in-ethereum/21370),
   Ethereum Research.
