# C21. Two hostile members hide a far holder from a search

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Two of 100 members answered each query with a header of their own. Two requests of ten took over 3 s.

**Cause.** A relay passes on only its nearest offer, so a liar's hides the holder's from all that are nearer to the liar.

**Fix.** An offer whose header the roster admits goes before any other, at relays and at the asker. So a liar needs the true header, or the height's producer's key.

**Test.** `a_false_offer_does_not_hide_a_far_holder` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** A neighbour can have twice as many signatures checked for one search, within the same ration.

**Still open.** Members that offer the true header and send nothing still delay a block that no neighbour of the asker holds, beyond 3 s. The answer after 5 s is 503, never 404. Ask again, or pin a node that keeps old blocks.
A cure needs offers that name their holder, and relays that pass on several. That was not tried. `a_false_offer_of_the_true_header_does_not_hide_a_far_holder` is expected to fail.
