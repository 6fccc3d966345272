# P4. With several producers and no position, a new node takes no block for 10 s

**Status:** fixed. **Found by:** outside review.

**How it showed.** A node that had started empty took nothing beyond 192 blocks for 10.6 s, said that it was ready, and gave 404 for blocks
that all its neighbours held.

**Cause.** It could not tell whether a host was about to speak, so it counted no block for its first ten seconds.

**Fix.** The roster says whether the producers are trusted, so there is nothing to wait for.

**Test.** `producers_that_are_trusted_need_no_position_and_a_new_node_takes_every_block` in
`crates/rhizome-lab/tests/control_plane/hostless.rs`. The programme `untold` now says `--trusted`, and held in 1 run of 1.

**Cost.** Such a network must say `positions = "trusted"`.
