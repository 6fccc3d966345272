# UP2. The upgrade from 0.5.0 turns one roster into two, and the chain halts

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** With an entry that was made for a larger MTU, nodes whose client had put the roster had another digest after the upgrade than those with the file. The producer's blocks were never confirmed.

**Cause.** 0.5.0 cut the generators of a roster that it saved or served. 0.6.0 keeps more of them from the same text, and a producer used all that it had.

**Fix.** A directory that comes from 0.5.0 or earlier goes on reading the unchanged roster file as that release did. The file `roster.narrow` notes which file that is. The further generators still check other producers' blocks. And [a producer's width follows the others' rosters](up10-wider-generators-stall-the-first-producer.md), so a node with a new disk, which reads the file in full, halts nothing.

Two other ways were rejected. A digest over only the needed generators would change the digest of every roster of 0.6.0. Filling a saved roster in from the file would split nodes whose files differ.

**Test.** `nodes_that_had_one_roster_under_0_5_0_keep_it_until_the_file_is_edited` in `crates/rhizome-node/tests/formats.rs`. The tester's script passes.

**Cost.** One more small file. 0.6.0 does not read it, so a node that goes from 0.5.0 to this release and then to 0.6.0 has 0.6.0's bug.
