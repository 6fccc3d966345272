# Sending a block while it is built

**A stream hides nearly all of a build of 300 ms.** It is one transfer that grows, and it ends as an ordinary block. [Segments](segments.md) has the rules for signing.

## The problem

A block could not leave before its last byte was there, since its header gives its length and hash. A client that took 300 ms to build 8 MiB left the producer's uplink idle for that time.

## The options

Both end with an ordinary header for the whole block, so the store, the witnesses and readiness stay as they are. The verdicts come from reading the code.

| | A transfer for each segment | **One transfer that grows** |
|---|---|---|
| Parity | A node needs every segment, and a short one has little parity. | It covers the whole block, as today. |
| A parent that withholds | Each segment finds it again. | Its backup parent can serve the rest of the block. |
| Feedback, and the limit of twelve peers | One of each for a segment | One of each for a block |
| Stored manifests | They are signed again under the last header. | They are those that travelled. |
| Cost | The transfer changes little. | Every table of generations must grow, and the last header has 8 more bytes. |

## The design

- **A stream's headers share a nonce of 8 bytes** (flag `2000`). Flag `4000` says that more follows. This replaces the offsets and the chain of digests in [segments](segments.md).
- **Manifests are bound to a hash of the network, producer, height, generators and nonce.** So they hold under every header of the stream. They are signed in groups of 8, and a segment ends with a group.
- **A transfer only appends generations.** A stream's generations always leave room for parity, so their shapes do not depend on what follows. The last header adds the tail and the parity.
- **Feedback acknowledges a header** by covering its generations. Each header stands for all before it, so a lost one is never sought.
- **The usual parser refuses a segment.** So no table, search or store can take a beginning for a block.
- **Finishing is an ordinary publish,** with all its checks. An open stream holds no other height back. After a stall, a limit on its age or a failed sync, the block goes whole.
- **A second try goes whole,** and only if it begins with the newest synced segment and is longer.
- **So does a block under a remote signer,** which has no bytes to hold a block to its segments.
- **A stream begins to leave only when a whole block would,** and one at a time. Its last header then skips the producer's queue.
- **The block's age stands still** while the producer has nothing to send.

## The model

`crates/rhizome-mesh/tests/segments_model.rs` has a relay whose producer signs every header under two nonces, and commits to any bytes. The relay may lose its transfer at any step.
Every delivery is the block of its last header, and begins with what an early reader still holds. The model refutes a relay that delivers without the final hash,
shows a beginning without its hash, or keeps a beginning when another block takes the height.

It also shows a limit. Witnesses hear only of last headers, so a producer that loses its disk after a broken stream can sign against that stream.
That case assumes that the witnesses give a last header back. The model has no time, no memory limits and no quorums.

## What it gained

All simulated, without payloads. Blocks have 8 MiB, lines 300 Mbit/s and 30 % loss, 2 % of the nodes are hostile, and the producer is in Frankfurt. Each row is one run of four blocks.

| Nodes | Build, ms | p99 from the call, ms | p99 after the last byte | Median received / block | Median CPU a block, ms |
|--:|---|--:|--:|--:|--:|
| 1,000, seed 1 | whole | 638 | 638 | 1.294 | 179 |
| 1,000, seed 1 | 300 | 651 | 351 | 1.310 | 187 |
| 1,000, seed 2 | 300 | 654 | 354 | 1.310 | 189 |
| 1,000, seed 3 | 300 | 648 | 348 | 1.304 | 187 |
| 150 | whole | 639 | 639 | 1.273 | 174 |
| 150 | 300 | 652 | 352 | 1.285 | 182 |
| 100 | 1,200 | 1,441 | 241 | 1.299 | |

The streamed run among 150 had [a thirteenth peer](bugs/k09-more-than-twelve-peers.md): a polluter that was served 5.5 s after the block.
With a build of 300 ms, `lean.toml` gave 1.271, and no promise broke in it, in `split.toml`, in `hostile-around-producer.toml` or in the two scenarios of changing producers.
`isolated` held against the `spammer`, and against the `evictor` and the `herald` when a patch, which we did not keep, made their duds segments. No simulated attacker sends streams that are full of real pieces.
Three runs of whole blocks had the same digest before and after.

On the measured map, [three seeds](benchmarks-0.6.md#streamed-blocks) took 375 to 384 ms after the last byte, against an aim of 400. **Forty real nodes miss it, with 427, 518 and 418 ms.** We have not explained the 518.
Their whole blocks took 752, 730 and 699 ms, and 751, 753 and 708 before streaming was built. A first try on eight cores was bound by the machine, and showed nothing.

## What went wrong

Review found the last five. Each now has a test in `crates/rhizome-mesh/tests/mesh/streams/`.

| Fault | Cure |
|---|---|
| A stream ended after its first segment, and the block went whole. Every promise held, and only the latency showed it. | Tests assert that the delivered header is a stream's. |
| Broken streams were remembered by nonce, so a producer could stream at one height for ever. | One stream for each producer and height. |
| Judges saw segments. One that admits a single hash for a height then refused the honest block. | A judge must opt in. |
| The anchor leaves out the signer. A relay could name itself as that, and the true manifests held under its header for a shortened block. | A stream's header with a signer is malformed. |
| Each replay of a refused segment cost a signature check. | The cheap conditions come first, and a verdict is remembered. |
| Streams take no place in the window, so each height that the position had passed over was good for one. | None is taken there. |

## What is left

- `Transport` and the Python client cannot stream, and the file of segments has no fuzz target.
- Parity comes with the last header, so a beginning waits for its worst tree.
- Every group gets its own segment if the disk keeps up. Among 150 nodes that took the datagrams with headers from 30 to 68 a block, and those with feedback from 392 to 533. Longer segments while the uplink has a backlog were not tried.
- A block that goes whole after a broken stream reuses none of its pieces. It does inherit the stream's peers: without that, six of nine simulated power losses gave a node [a thirteenth](bugs/k09-more-than-twelve-peers.md), and now one does.
- Peers are scored only once the last header has come, so one that withholds a stream which then breaks off goes free.
