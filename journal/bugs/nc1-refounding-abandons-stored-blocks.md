# NC1, NC2. Blocks that all witnesses have are marked as abandoned

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** After a refounding, a producer marked 52 to 64 blocks of its backlog as `.abandoned`, although every witness had them. After a second refounding the marks filled their room, and each `PUT` got a 503 that said to delete them (NC1).
A producer with a new disk marked up to 70 confirmed blocks that it had fetched, with no stall (NC2). Nothing was lost.

**Cause.** A witness that has closed or pruned a height says only that, and not whether it has or had the block. So the producer must take its copy for the only one.

**Fix.** A witness that has stored the block says so as it refuses a receipt, and that counts towards the mark `.spare`. A height that most witnesses have pruned still gets the other mark, since nobody can vouch for a second copy.

**Test.** `a_block_that_all_witnesses_of_a_refounding_have_stored_is_spare` and the four tests after it, in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** A block that some witnesses keep, and too few, is set aside up to 10 s later.
