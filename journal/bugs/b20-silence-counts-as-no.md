# B20. A 404 by hash denies a block whose holder could not answer

**Status:** fixed. **Found by:** the list of known bugs. The outside tester of the leads showed it on real processes.

**How it showed.** The only holder's line was out for the first 3 s of a search, and 9 of 16 requests got 404. An archive that did not answer in time had the same effect.

**Cause.** A node could only offer a block or be silent, so "cannot tell" counted as "no".

**Fix.** A new frame, the *doubt*, goes back the way that the query came, and makes the answer a 503. A node sends one if its store has not answered in 1 s, if it drops the query, or if a neighbour is silent.
The last holds only for heights that the node has pruned. For newer ones [a quorum of the witnesses](rc2-one-restored-witness-denies-a-block.md) answers, and a large network nearly always has a silent link.

**Argued, and not built.** A third, later flood only moves the outage that hides a block.

**Test.** `a_holder_that_is_out_*` and `a_holder_whose_store_is_slow_*` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`. `a_holder_that_has_gone_*` shows that the 404 comes back.
`the_node_takes_only_the_very_block_from_an_archive_*` asserted a 404 beside a silent archive. It now asserts a 503, and the 404 once the archive has left.

**Cost.** While any archive takes over 1 s to say no, or any link is failing, an old block that nobody has is a 503 everywhere. A doubt costs as many frames as a flood.

**What is left.** A holder whose links had all ended before the request is out of reach, even if it returns meanwhile. A node of 0.4.0 passes no doubt on.
