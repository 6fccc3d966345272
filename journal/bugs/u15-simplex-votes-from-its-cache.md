# U15. The simplex example votes for a block that nobody can fetch

**Status:** fixed. **Found by:** outside review.

**How it showed.** A leader named a block that had been verified in a nullified view, and published nothing. Validators voted for it, although nobody had it
under the new view.

**Cause.** The application remembered blocks by digest alone, and Rhizome names them by height and hash.

**Fix.** It remembers them by view and digest, and forgets those of every view that it has executed past.

**Test.** `a_validator_votes_only_for_a_block_that_can_be_fetched_under_its_view` in `integrations/simplex/src/bin/chain/app.rs`, in one process.

**Cost.** None.
