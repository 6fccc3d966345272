# B68. A stream that ends with other bytes, or a second set of manifests, leaves no evidence

**Status:** partly fixed. **Found by:** the project.

**How it shows.** Simulated: a producer signs a segment, and then a longer block that begins otherwise. Every node delivers that block, and none has evidence. Readers of the beginning get `withdrawn`.
Two sets of manifests under one header leave none either, and a relay that withholds a stream which then breaks off is not scored.

**Cause.** Evidence is two headers. Those show a contradiction only if the block is no longer than the segment.

**What was fixed.** That shorter block is now evidence [after the stream has broken off, and in either order](../conflicts.md), and every node gets it.

**What is left.**

- *A longer block.* The headers cannot do: an honest producer's second try gives just such a pair, and only the bytes differ. `bytes_convict` in `crates/rhizome-mesh/tests/segments_model.rs` shows that the bytes suffice.
  BLAKE3 is a tree, so the chunk at the segment's end and its path give both hashes: about 1.5 kB for 8 MiB, by calculation. That fits neither a frame nor a record, and needs a new field in a case. It has not been built.
- *Two sets of manifests.* They are for one block, so no client gets other bytes. A case would be the header and both manifests, and needs the same room. It has not been built.
- *A relay that withholds.* No fix can give evidence. A packet that was never sent looks just like one that was lost, and the relay signs nothing.

**Test.** `a_longer_block_that_begins_otherwise_than_its_segment_is_evidence` in `crates/rhizome-mesh/tests/mesh/streams/hostile.rs` is expected to fail.
