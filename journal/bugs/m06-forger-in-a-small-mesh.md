# M6. In a small mesh a forger is never stopped

**Status:** fixed. **Found by:** outside review.

**How it showed.** Among a few nodes that are all neighbours, forged manifests took 2.1 cores of their victim. While one was always being checked, the
node reported that it had the manifest, and no honest peer sent the true one.

**Cause.** The only answer to forgeries was to replace the peer, which does nothing if nobody can take its place.

**Fix.** A peer that exceeds its allowance of malformed frames is also muted for 16 s: its headers and manifests go unread, and requests to it move
elsewhere. A peer that has pieces without their manifest is sent enough copies for the link's loss. Headers and offers that are not forged now have a
ration too.

**Test.** `a_forger_that_cannot_be_replaced_does_not_keep_a_manifest_out` and `a_forger_that_cannot_be_replaced_has_few_headers_checked` in
`crates/rhizome-lab/tests/fuzz/busy.rs`, and `a_forger_in_a_small_mesh_makes_no_block_late` in `crates/rhizome-lab/tests/attacks.rs`. Simulated,
`jammer.toml` kept every promise on 20 of 20 seeds. The victim used 0.16 cores, and the p99 was 1.03 times that without the attack on the median seed,
and up to 1.31 times on two. It had no real-process case. One run delivered every block, but was late with and without the attack on a full machine.

**Cost.** A node whose only neighbour sends over 16 malformed frames gets no new block for 16 s. See M2 for the figures.
