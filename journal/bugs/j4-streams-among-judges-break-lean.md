# J4. Among judges, streamed blocks break `lean`

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** 14 nodes had judges that admit everything, 200 Mbit/s and 20 % loss. The median node received 1.58 to 1.73 times the streamed blocks, and 1.27 times those that were put whole. The streamed ones were also about 0.2 s later.

**Cause.** From reading: the judges' nodes decline the segments, which ends the pushing to them. Yet the block ages as if its generations had left. So all are overdue when the last header comes, and are requested more than once.

**Fix.** None has been tried. The block could go whole if most neighbours have declined its segments, or age only by what was sent.

**Test.** `a_streamed_block_is_lean_among_judges` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail. In virtual time the median relay receives 1.50 to 1.60 times a streamed block on three seeds, and 1.25 times a whole one.
