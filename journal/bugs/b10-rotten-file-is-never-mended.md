# B10. A block file that goes bad under a running node is never mended

**Status:** fixed for a height's own block. **Found by:** the project itself, and shown by the outside tester of leads.

**How it showed.** A changed byte was not mended in 75 s, `damaged` stayed empty, and the node gave a receipt for that copy.

**Cause.** A file that had been read or written once was only listed afterwards, which shows its length.

**Fix.** The node reads all its blocks again in turn: one every 350 ms, at most 8 MiB in that time, and a pass at most every 50 s.

**Test.** `a_block_whose_bytes_go_bad_under_a_running_node_is_mended_unasked` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** By calculation, a full window of 8 MiB blocks is read at up to 24 MB/s, from the system's cache if it fits. A window of over 160 blocks, or of larger ones, takes over a minute. Until its turn, a bad copy still gets receipts. Rivals and blocks beside the window are not read.
