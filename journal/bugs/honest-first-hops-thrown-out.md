# A producer throws out honest first hops that are short of CPU

**Status:** fixed. **Found by:** [the run of 3,000 real nodes](../three-thousand.md).

**How it showed.** The producer lost 53 honest neighbours in 90 s, once ten of eleven together, and sent up to 5.4 times the block.

**Cause.** A first hop counted as a withholder if it was 130 ms behind the best one, which is ordinary among busy machines: `transfer/seeding.rs`. Fixed limits also released all the parity, and neighbours pulled second copies of whatever was slow.

**Fix.** A withholder must lose generations as well as lag the median first hop (V8), the limits follow that hop (P6, P7), and two neighbours go at a time (V10). See [the decision](../blame.md).

**Test.** `crates/rhizome-lab/tests/simulator/crowding.rs`. On its three seeds 0.3.0 replaces honest neighbours, and the producer sends each piece twice.

**Cost.** None that we could measure beside withholders. A first hop that only delays, and passes everything on before a second copy, now loses most of its stripes but keeps its link.
