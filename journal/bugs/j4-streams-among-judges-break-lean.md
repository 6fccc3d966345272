# J4. Among judges, streamed blocks break `lean`

**Status:** partly fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** 14 nodes had judges that admit everything, 200 Mbit/s and 20 % loss. The median node received 1.58 to 1.73 times the streamed blocks, and 1.27 times those that were put whole. The streamed ones were also about 0.2 s later.

**Cause.** From reading: the judges' nodes decline the segments, which ends the pushing to them. Yet the block ages as if its generations had left. So all are overdue when the last header comes, and are requested more than once.

**Fix.** A peer that has declined a stream from the first takes the block as a whole one (`transfer/growth.rs`).

- Under the last header it is pushed its stripes from the first generation. Its cancellations of segments that are still in flight are ignored.
- The block's age starts anew at that peer, and at the producer if most neighbours have declined.
- Meanwhile it is nobody's parent.
- The producer judges no first hop by what left before, and releases no parity for it. Nobody could witness those copies, so all stripes had seemed to fail.

The table has what each of four relays received of 8 MiB, in virtual time at 20 % loss, on two or three seeds. A whole block takes 1.24 to 1.27, and a stream without judges 1.30 to 1.33.

| Rule | All have judges | Two have | Three have |
|---|--:|--:|--:|
| None | 1.29 to 1.70 | 1.61 to 2.31 | 1.71 to 2.04 |
| The producer's new age | 1.26 to 1.41 | 1.53 to 2.31 | 1.60 to 2.24 |
| And the push | 1.24 to 1.32 | 1.48 to 1.92 | 1.56 to 1.77 |
| All of the above | 1.24 to 1.30 | 1.36 to 1.56 | 1.34 to 1.51 |

On three overloaded cores the first case gave 1.26 and 1.49 in two runs, and whole blocks gave 1.40 (real). So those runs show little.

**What is left.** Where about half of the relays have judges, the median is still just over 1.4. The others pull the stripes that run through a judge, and ask twice for some. Judges get about a tenth of the block before their refusals take effect.
Another 200 ms of patience for those pulls changed nothing. We did not end a stream that many decline, since the nodes that take it would lose their early bytes.

**Test.** `a_streamed_block_is_lean_among_judges` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`. `a_streamed_block_is_lean_where_half_of_the_relays_have_judges` is expected to fail.

**Cost.** A first hop that withholds such a stream's early generations is not marked for them.
