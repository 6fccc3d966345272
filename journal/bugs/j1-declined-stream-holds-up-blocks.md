# J1. A stream that the neighbours decline holds up its producer's other blocks

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Five idle nodes had `client_judges`. A block of 1,000 bytes was put during a stream of 12 s at another height, and needed 10.6 s. Without judges it needed 0.02 s. A stream beyond the horizon has the same effect, with no judge.

**Cause.** The producer sends its next block once its neighbours have the last one, or are idle. One that has declined the segments seems to lack all of them, and each new segment restarts the wait for idleness. That can last for a stream's 15 s.

**Fix.** None has been tried. The producer could stop waiting for a neighbour that has cancelled.

**Test.** `a_stream_that_the_neighbours_decline_holds_no_other_height_back` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail. In virtual time the small block misses 1.5 s on three seeds of three, and meets it without judges.
