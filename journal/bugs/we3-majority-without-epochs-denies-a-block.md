# WE3. Without epochs, a false 404 with under a third of the witnesses faulty

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** The producer was the only public member. It and two of nine hidden members lost their disks while the other holders were down, and five nodes said 404 for a block with its 201. With a list of witnesses, one faulty of four was enough. Real processes, 3 runs of 3 each.

**Cause.** Without epochs any majority of the pins passed for a quorum, whoever the witnesses were.

**Fix.** A denial, or the proof of a skip, also needs voters that share a third of each producer's witnesses with every quorum of them. That is 3 of 4, 3 of 5 or 7 of 10.

**Test.** `lost_disks_of_under_a_third_of_the_listed_witnesses_deny_no_block` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** With more witnesses away, a 404 becomes a 503. The rule leaves out sets of under four, which survive no fault, and those of which the public member pins too few. There the denial rests on that member's own disk, whose receipt every confirmation needs.
