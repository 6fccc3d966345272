# GD2. A false proof from the archive gets an honest node banned

**Status:** fixed. **Found by:** the outside tester of bad input and guards, on real processes.

**How it showed.** One file of an archive got a proof that a fresh key had signed, with the true height and hash and the manifests of other bytes. The node served the block, and each of three askers cut it off for a bad piece.

**Cause.** The API checked a checksum, the hash and the header's signature, and never the manifests. A Rust archive's block got no check of a signature at all.

**Fix.** `Block::is_sound` checks the header, the generators and each manifest, and verifies the bytes against those, with the code that checks restored parity.
All three ways in call it: `PUT /v1/archive`, which answers 422, `Node::supply`, and a transport's `Archive`. It is not part of `Block::from_parts`, since a block of 0.2.0 needs the roster's generators.

**Test.** `the_node_takes_no_proof_under_which_*` in `crates/rhizome/tests/processes/archive.rs`, and `a_false_signature_in_a_hosts_archive_gets_nobody_cut_off` in `crates/rhizome-transport/tests/transport.rs`.

**Cost.** Each block that an archive supplies is verified once, as a received one is, off the packet thread.
