# B10. A block file that goes bad under a running node is never mended

**Status:** fixed. **Found by:** the project itself, and shown by the outside tester of leads.

**How it showed.** A changed byte was not mended in 75 s, `damaged` stayed empty, and the node gave a receipt for that copy.

**Cause.** A file that had been read or written once was only listed afterwards, which shows its length.

**Fix.** The node reads all its blocks again in turn: one every 350 ms, at most 256 KiB in that time on average, and a pass at most every 50 s. That includes rivals and inherited blocks, and so does the listing of the folder.
It also reads a block before it gives a receipt, unless it has written the block within 2 s, or read it for a receipt within 15 s.

**Test.** `a_block_whose_bytes_go_bad_under_a_running_node_is_mended_unasked` and the two tests after it in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** The device is read at [under 1 MB/s](../scrubbing.md). A window of over 160 blocks, or over 35 MB, takes over a minute. A receipt for an older block waits for a read and for the producer's next request, about 200 ms.
No read shows damage that comes after it. Blocks that are set aside beside the window are not read again, since no other node is known to have them.
