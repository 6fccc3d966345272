# UP1. Going back a release forgets a begun stream

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A producer's first block in a later release's format was a stream, which broke after a reader had had its beginning. The operator went back a release. The start passed, and other bytes got a 201 at that height.

**Cause.** The start refused headers of an unknown format, but looked only at the delivered, signed and inherited blocks. The mesh silently drops whatever else it cannot parse: segments, blocks that came by hash, conflicts and abandoned blocks.

**Fix.** `rhizome-store/src/later_formats.rs` checks all of those, for a start and for `config check`. No pruning removes an abandoned block, so its refusal names the mark to remove.
No pruning removes a producer's first cases of evidence either, and one hostile producer could then keep all nodes from going back for good. So such a file stays for the later release, and is no longer reported as damaged.

**Tests.** `crates/rhizome-store/src/tests/later_formats.rs`.

**Cost.** A start reads each abandoned block's mark, of about 400 bytes. Until the node is upgraded again, `GET /v1/evidence` leaves out a case in the later format.
Release 0.6.0 itself keeps the bug, but the next one has no new format of blocks.
