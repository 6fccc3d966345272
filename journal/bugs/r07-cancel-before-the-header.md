# R7. `cancel` does nothing if the header is not listed yet

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A block whose header waited beyond the node's horizon was cancelled, with a 204. Later the node fetched and delivered it.

**Cause.** Only a listed entry was marked.

**Fix.** The table remembers the last 4,096 names that were cancelled before their heights had a header, and lists such a header as cancelled. A restart forgets every cancellation, and the guide now says so.

**Test.** `a_block_that_is_cancelled_before_its_header_is_listed_comes_only_by_hash` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the tester's case held in 3 of 3 runs.

**Cost.** None.
