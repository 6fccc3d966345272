# OF1. A loser's header costs an open follower the confirmed block

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A producer was cut off with its followers and died in mid-block, and another got the height confirmed. After the heal the open follower stayed at `fetching`, and the height became a gap. Real processes, 3 runs of 3.

**Cause.** Only an inquiry replaces a first header. It asks the witnesses for names, and no member answers a stranger. Attestations list only heights.

**Fix.** Witnesses sign the name of their block at a height on request, and followers pass wishes up and names down (`word/attestations/names.rs`). The block that most name takes the first header's place (`contenders.rs`).
If no names come within 3 s, as behind 0.6.0, the follower seeks the listed block and then each rival whose header it has seen.

**Test.** `an_open_follower_gets_the_confirmed_block_after_a_losers_header` in `crates/rhizome-lab/tests/control_plane/open_followers.rs`, with names and without.

**Cost.** Four new frames, which go only while a follower is stuck. Without names, a follower can take a loser that a neighbour holds if no neighbour supplies the winner during one search.
