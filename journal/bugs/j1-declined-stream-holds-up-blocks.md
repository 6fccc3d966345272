# J1. A stream that the neighbours decline holds up its producer's other blocks

**Status:** fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Five idle nodes had `client_judges`. A block of 1,000 bytes was put during a stream of 12 s at another height, and needed 10.6 s. Without judges it needed 0.02 s. A stream beyond the horizon has the same effect, with no judge.

**Cause.** The producer sends its next block once its neighbours have the last one, or are idle. One that has declined the segments seems to lack all of them, and each new segment restarts the wait for idleness. That can last for a stream's 15 s.

**Fix.** While a stream grows, a neighbour whose newest feedback declines it lacks nothing (`transfer/spread.rs`). It counts again under the last header. The same case now takes 0.04 s (real, one run).

**Test.** `a_stream_that_the_neighbours_decline_holds_no_other_height_back` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`.

**Cost.** None known. A liar gains nothing by declining that it could not have by claiming every generation.
