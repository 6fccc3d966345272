# C21. Two hostile members hide a far holder from a search

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Two of 100 members answered each query with a header of their own. Two requests of ten took over 3 s.

**Cause.** A relay passes on only its nearest offer, so a liar's hides the holder's from all that are nearer to the liar.

**Fix.** An offer whose header the roster admits goes before any other, at relays and at the asker. So a liar needs the true header, or the height's producer's key. Against those, an asker to which nothing has come in 800 ms pulls from every neighbour that has made an offer, and not from just one more. And neighbours make it their offers even if it seems nearer to the block than they are.

**Test.** `a_false_offer_does_not_hide_a_far_holder` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. `a_false_offer_of_the_true_header_does_not_hide_a_far_holder` is beside it. Simulated, with two such liars among 100 at 20 % loss, 4 of 20 requests for a small block took over 3 s before. Now none of 20 does, on each of three seeds, and the slowest takes 2.5 s. Adding three offers at a time left 1 of 20, and so did adding all without the neighbours' further offers.

**Cost.** A neighbour can have twice as many signatures checked for one search, within the same ration. When nothing comes, up to twelve neighbours relay the block at once. Without liars, 8 MiB were no slower for that: 10 of 20 requests took over 3 s, against 12.

**Still open.** A relay still passes on one offer. So if all of the asker's neighbours are nearer to liars than to the holder, the block does not come, and the answer after 5 s is 503, never 404. That is likely with one holder and 2 % liars among thousands, which was not measured. Offers that name their holder would not help there, since liars have keys. Ask again, or pin a node that keeps old blocks. `a_liar_beside_the_only_relay_does_not_hide_a_far_holder` is expected to fail.

Even where the block comes, the margin is thin. With the epochs' frames, one draw of `a_false_offer_of_the_true_header_does_not_hide_a_far_holder` missed the 3 s. The asker had a liar's offer as a holder, and waited a second before any relay was asked.
The block then crossed several relays at 20 % loss, and after 3 s the asker had its piece but had not verified it. A neighbour that says it holds the block needs no allowance for a chain of relays, so the asker now waits only 450 ms for its first sign. That draw then passes, unchanged.
