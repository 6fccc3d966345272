# TK6. On stock Python, `client.py follow` misses blocks of a fast chain

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** At 32 MiB every 0.8 s with `retain_blocks = 8`, it missed 14 of 60 blocks. The client of 0.4.0 missed none.

**Cause.** The fix for [PB1](pb1-maintenance-page-passes-for-a-block.md) hashes each block, and BLAKE3 in plain Python takes 1.2 s for 32 MiB.

**Fix.** Without the `blake3` package, `follow` and `archive` ask for a SHA-256 `Content-Digest` (RFC 9530), and check that and the block's name. Their hash was only the node's word anyway. If a proxy drops the header they use BLAKE3, as does a call with a hash of the caller's own. Checking only the name and the length was rejected, because it would pass changed bytes.

**Test.** `the_python_client_follows_and_archives_without_its_own_slow_blake3` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** The node hashes a block once more for each such read. Publishing on stock Python still pays for BLAKE3.
