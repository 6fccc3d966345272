# OF2. A former witness that follows openly keeps its old epoch, and votes in it

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A sole founding witness left, followed openly and got its old disk back. Cut off, it said ready and 404 for a confirmed block. A witness that was deleted with its stake was never ready again. Real processes, 3 runs of 3 each.

**Cause.** A record that said "in office" kept the epochs active, although no member hears an open follower. It took that epoch's witnesses for its attesters, and attestations came in as poll answers with a made-up post.

**Fix.** An open follower takes no part in epochs, and returns to its record as after a start if it is listed again. Attestations are a basis of their own, and need no post.

**Test.** `a_former_witness_that_follows_openly_has_no_vote_on_its_old_disk` and `a_witness_that_is_deleted_with_its_stake_goes_on_as_an_open_follower` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** None found.
