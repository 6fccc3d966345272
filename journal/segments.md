# Segments, and one signature for many manifests

**Up to 32 manifests share a signature, and each still stands alone in its datagram.** A relay checks 10 signatures for a block of 8 MiB, and not 220.

**A header is a segment of its block.** The rules for signing are modelled here. [Streaming](streaming.md) keeps them, and has a nonce in place of the offsets and digests below.

## The problem

Each of a block's 220 manifests was signed. Checking those cost a relay 9 ms of its 189, and a key in another process could not sign so often.
A block also could not leave before its last byte was there, since the header gave its length and hash. Both cures change what is signed and stored, and that should happen once.

## Manifests

At an MTU of 1,280 over IPv6, a manifest of 32 commitments and a signature left 93 bytes of its datagram. Its copy inside a parity generation left 44.

| Option | Checks for 8 MiB | Verdict |
|---|--:|---|
| Each is signed | 220 | What we had. |
| The header carries the roots | 0 | The header, and so the disk's sync, would wait for every commitment and all the parity, of which most is never sent. Argued. |
| A signed list of hashes, in a datagram of its own | 8 | 32 manifests would wait for a datagram that is lost three times in ten, and they come by 32 different trees. Argued. |
| A chain, in which a manifest vouches for the next | 1 | The same, and worse. Argued. |
| A path of 32-byte hashes in each | 40 | [Built once](stand-in.md), for groups of eight. Only two such hashes fit at the least MTU. |
| Batched verification of the signatures | 220, at half the price | It is not strict, so two nodes could disagree on a signature. Argued. |
| **A path of 16-byte hashes in each** | **9** | Five fit, with two bytes that place the manifest in its group. |

**Why 16 bytes will do.** A collision helps only the producer, which may as well sign two manifests, and the binding of a piece still uses the whole digest. Anybody else needs a second preimage.
Each node of the tree is hashed with the header's digest and its own place, so a try hits one target only. That digest covers the block's hash, so whoever chooses the block's bytes cannot
prepare a pair either. A forgery takes 2^128 hashes, as one of Ed25519 does.

**Parity carries no paths.** They do not fit, and are not needed: a node that restores has every source's commitments, so it builds the tree again. Sources and parity never share a group, or the tree would depend on itself.
The groups of the sources follow from the header alone, so a producer that restarts makes the same parity. The groups of the parity may differ, since nothing covers those.

**The first group has 8 generations.** It is made while the disk syncs the block, and sending it takes longer than making the next 32. Parity that is already awaited also goes by 8.
Groups of 64 would fit an MTU of 1,500, and save three more checks, or 0.15 ms, for 16 more bytes in every manifest. We left that.

**A node remembers the signature with the root.** If it remembered the root alone, a relay could send a true path with a false signature. The node would store that and pass it on, and its neighbours would blame it.

**Old blocks.** A flag in the header says that its manifests come in groups. Without it each manifest has its own signature, and a producer that sends such a block again signs them so, or its parity would not fit what others hold.
Our first plan was a new header beside the old, with two parsers and evidence across them. But the old header already is a segment that is both first and last.

**A fault of the first draft.** A manifest that differed in any byte from the known one was checked, as a sign of a dispute. But an honest producer may group its parity differently after a restart, and a relay could have replayed
such a manifest for ever, with a job each time and no penalty. Now only other commitments count.

### What it gained

Simulated: 100 nodes, three blocks of 8 MiB, in pairs of one seed. Each cell has the mean before, and the change with its standard error. The two builds also differ by a few fixes to the control plane and by a count of datagrams.

| | Seeds | CPU a block, ms | p50, ms | p99, ms | Received / block |
|---|--:|---|---|---|---|
| 30 % loss | 6 | 215, −16.4 ± 1.4 | 567, 0 ± 2 | 651, +5 ± 4 | 1.278, +0.005 ± 0.004 |
| 20 % loss | 6 | 195, −16.0 ± 0.4 | 501, 0 ± 2 | 590, −6 ± 6 | 1.271, 0.000 ± 0.003 |
| 30 % loss, a tenth polluters | 14 | 234, −15.8 ± 0.8 | 617, +4 ± 5 | 723, +5 ± 5 | 1.320, 0.000 ± 0.002 |

The paths add 0.003 of a block to what a node receives, by arithmetic. The first six seeds with polluters all had a later p99, by 15 ms on average, and the next eight did not bear that out.
[A thirteenth peer](bugs/k09-more-than-twelve-peers.md) showed in one of these 26 runs before, and in three after.

Real nodes, side by side at 30 % loss with single datagrams, took 0.945, 0.977 and 0.958 of the CPU, or 8 to 18 ms less. Those were debug builds, with 8, 5 and 5 nodes on an overloaded host, and both sides of the first pair were late.

Directories that 0.3.0 and the last build of format 7 had filled, with blocks of 1 byte to 8 MiB at MTUs of 1,280 and 1,500, were served whole to a node with an empty disk. The producer refused other bytes for its last old height.

## Segments

A segment's header gives the length and the hash of the block **from its first byte to the segment's last**. So the last one names the block, and each says something about the bytes alone, however they were cut.
The first plan used two more flags in the width's top bits.

| Flag | Meaning |
|---|---|
| `4000` | More follows: at least one byte. |
| `2000` | The segment continues another. Before the note come its offset (u32), its first generation's number (u16), and the digest of the header before it (32). |

Each segment is coded like a block: it has its own generations, parity, tag and groups. So parity keeps its share of 128 MiB, and the frames stay as they are, since the generations' numbers run on.
The digest lets a node that has the last header find the others. It is no part of evidence.

The rules:

1. A header is synced before it leaves, whether or not it is the last.
2. A producer signs only a segment whose bytes bear out its record. So after a stream has broken off, the height is good only for a block that begins alike, and the second try's first segment reaches at least as far.
3. Two headers are evidence if no block has both: they end at one length and differ in the hash or in being last, or one goes on beyond the other's end.
4. Other pairs are evidence only with the bytes of the longer. That concerns only a stream that broke off: two whole streams always convict by their last headers.

### The model

`crates/rhizome-mesh/tests/segments_model.rs` has every block of up to three bytes of two values, every cut, two paces and three tries, with a kill, a power loss or a client that hangs up at any step.
In its 78,033 states, all that has left is true of one block, and no pair is evidence. For blocks of one segment its verdicts are held to `Equivocation::verify`. It refutes each of these:

| Variant | What goes wrong |
|---|---|
| Send before the sync; record only the last segment; forget when the client hangs up | A second try signs another beginning. |
| A second try streams from the start | Its first segments end before the record does. A hash cannot tell whether they agree with it. |
| Evidence is two different headers for one offset or one length | An honest second try has another pace or other cuts. |
| A segment hashes only its own bytes | A node splices two streams, and the last header names neither. |

The model has no time, no witnesses and no lost disk, and leaves out the chain of digests. Witnesses recall only blocks that were delivered. So a producer that loses its disk after a broken stream
can sign against it, as it can today against a block that reached no witness. Streaming widens that window.
A remote signer has no bytes. It can refuse a second last segment by itself, but for rule 2 it must trust the node.
