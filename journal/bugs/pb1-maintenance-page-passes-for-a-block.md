# PB1. A proxy's maintenance page passes for a confirmation, and for a block

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** Behind nginx with a page for 502, `publish` and `get --hash` exited with 0 while the node was down. `client.py follow` saved the page as 99 of 100 blocks.

**Cause.** Both clients trusted any 2xx.

**Fix.** Each call says what its answer must look like, and anything else counts as a proxy whose node is away. A publisher compares the answer's height and hash with its own. A reader hashes the bytes, and compares with the hash that it asked for or the new header `Rhizome-Block`. The content type alone would not do, since nginx's default is that of a block. Python's standard library has no BLAKE3, so the client has its own, which takes all chunks at once in long integers. It uses the `blake3` package if that is installed. No hash covers a range, so only its name and place are checked.

**Test.** `no_page_with_status_200_passes_for_a_nodes_answer` and `watch_waits_out_a_maintenance_page` in `crates/rhizome/tests/processes/impostors.rs`.

**Cost.** Without the package, Python needs 0.29 s for 8 MiB (real, one run). Without a hash, the clients take no block from a node of 0.4.0.
