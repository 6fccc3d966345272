# J5. Slow readers of beginnings keep whole blocks in memory

**Status:** fixed. **Found by:** the outside tester of streams.

**How it showed.** 80 slow readers, each of another streamed block, took a node to 1,105 MiB.

**Cause.** A reader queued every verified chunk, and kept those after the mesh had let the block go.

**Fix.** A reader keeps only its place, and takes each chunk from the mesh. Once the block is delivered it gets `whole`. The same case now peaks at 275 MiB, against 260 at a node with no readers (real, one run).

**Test.** `a_program_streams_a_block_and_another_reads_its_beginning` in `crates/rhizome-node/tests/embedded.rs`.

**Cost.** A reader hashes its bytes twice. A slow one gets more of the block by `Range`.
