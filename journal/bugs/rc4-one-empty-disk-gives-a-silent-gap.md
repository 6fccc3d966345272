# RC4. One empty disk of four gives a silent gap

**Status:** fixed. **Found by:** the outside tester who judged a record of requests against the promises.

**How it showed.** The producer and one witness, with 30 % each, were cut off while block 10 skipped 4 to 9. The producer lost its disk, and had 4 to 9 confirmed by the other two. The witness neither delivered those nor reported a gap. Real processes, 3 runs of 3.

**Cause.** That of [RC2](rc2-one-restored-witness-denies-a-block.md): the promises of over half of the stake proved a skip.

**Fix.** Promises now take a quorum. By itself that would turn each skip into a false gap while a third is away, so there are three more rules.

- **A proof is passed on by a majority, as before,** if a third of the stake have it already. One of those is sound. So old skips are as easy to prove as they were.
- **The wait for a proof runs only while a quorum is in reach,** and is 60 s after one was missing. A follower learns that from its pins' firm answers.
- **The table takes one more window meanwhile, and then no block.** The node is unready once it lacks one. With equal windows the producer is `busy` long before.

A witness counts as in reach before it is in office. It may need blocks in order to take office, so a full table could otherwise wait for itself.

**Argued, and not built.** To prune on and report the gap later keeps it silent meanwhile, and needs a new record in the log. To wait for absent witnesses beside a quorum would stop every node for good once one witness is gone and another cannot vouch.

**Test.** `one_empty_disk_of_four_makes_no_gap_silent` and `a_skip_waits_for_a_quorum_*` in `crates/rhizome-lab/tests/control_plane/denials.rs`.
`a_full_table_waits_for_witnesses_that_restart_*` asserted a gap after 60 s without a quorum. It now asserts none after 120 s, and the gap beside a quorum.

**Cost.** Only on a chain that skips heights. A node without a quorum keeps up to `2 × retain_blocks + 32` blocks. One whose window is under half of the producer's then stops delivering until the quorum is back, and so does a producer with `publish_copies = 0`.
A new skip is a gap if a third of the stake never deliver its block. Proofs that 0.4.0 has saved are still believed.
