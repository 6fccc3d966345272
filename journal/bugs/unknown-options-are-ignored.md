# A change is made in spite of an unknown option

**Status:** fixed. **Found by:** the outside tester of other projects' faults.

**How it showed.** `PUT /v1/blocks/1?dry_run=true` signed the block, and `GET` with `?hsah=` gave the first block.

**Cause.** Only the newer routes refused unknown options, and six read no query at all.

**Fix.** Every change, and the `GET` of a block, answers 400 `bad_query`.

**Test.** `no_change_is_made_in_spite_of_an_unknown_option` in `crates/rhizome/tests/processes/http.rs`. It tries every route of the description.

**Cost.** A client that adds options of its own must drop them.
