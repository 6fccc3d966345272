# U24. `relay: true` after `false` gets 204, and the block is not taken

**Status:** fixed. **Found by:** outside review.

**How it showed.** The API said that the block was taken, and it stayed 404.

**Cause.** The docket overwrote the verdict, but the mesh never asks again about a header that it has been told to ignore.

**Fix.** The first verdict is final. Repeating it gets 204, and the other gets 404 `not_asked`. The block can still be fetched by hash, or cancelled.

**Test.** `a_verdict_can_be_repeated_but_not_changed` in `crates/rhizome/tests/processes/consensus.rs`. The case that first showed it gave 204 and then 404 on
real processes, in 3 runs of 3.

**Cost.** API: a changed verdict is an error.
