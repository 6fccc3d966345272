# Sending a block while it is built

**Streaming is designed and partly modelled. It is not built.** There was no time to test it under faults, so 0.4.0 leaves it out whole.
Nothing on this page was measured. [Segments](segments.md) has the rules for signing.

## The problem

A block cannot leave before its last byte is there, since its header gives its length and hash. A client that takes 300 ms to build 8 MiB leaves the producer's uplink idle for that time.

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
- **The block's age stands still** while the producer has nothing to send.

## The model

`crates/rhizome-mesh/tests/segments_model.rs` has a relay whose producer signs every header under two nonces, and commits to any bytes. The relay may lose its transfer at any step.
Every delivery is the block of its last header, and begins with what an early reader still holds. The model refutes a relay that delivers without the final hash,
shows a beginning without its hash, or keeps a beginning when another block takes the height.

It also shows a limit. Witnesses hear only of last headers, so a producer that loses its disk after a broken stream can sign against that stream.
That case assumes that the witnesses give a last header back. The model has no time, no memory limits and no quorums.

## What is left

All the code, and its tests under faults. These points need care:

- The table expects an entry for every transfer, in `close` and `expire`.
- Eviction counts an unlisted transfer as one that is wanted by hash. A stream must count for its producer, or `isolated` is at risk.
- `Equivocation::verify` takes any two hashes at a height for evidence. It needs rule 3 before it may read segments.
- Frames that overtake a segment's header must wait for it.
- A first segment would count as a small block, and take the wrong forest.
- The store writes chunks ahead by height, so two streams at one height must not both write.
