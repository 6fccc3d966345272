# CR4. A follower denies a confirmed block if its pins leave finality to the host

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Two pins had loaded `finality = "host"`, and a cut parted them from the witnesses. From 12 to 27 s after a 201, their follower said ready, and 404 by height and by hash. Real processes, 2 runs of 2.

**Cause.** A pin checked its own right to deny, but not that of the word it passed on. Any majority of a sample passed for a quorum, and no answer said what it rested on.

**Fix.** [A word has a strength](../word.md). That of a sample is never firm, and is marked. A node that has witnesses counts no marked answer, nor that pin's tallies and proofs of skips.

**Test.** `a_follower_takes_no_word_of_pins_that_leave_finality_to_the_host` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** During a switch to the host's finality, a follower is unready from when its pins load the roster until it does. A follower of 0.6.0 behind new pins gives no false 404, but can still say ready. Behind pins of 0.6.0 nothing changes.
