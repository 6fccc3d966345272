# A roster of many producers took seconds to check

**Status:** fixed. **Found by:** timing.

**How it showed.** A `PUT` of a roster with 3,000 producers took 5 to 6 s. A start and a reload make the same check.

**Cause.** `Member::check` called `Generators::parse`, which builds the tables for verifying pieces, and dropped the result.

**Fix.** `Generators::are_valid` only decodes the points. The `PUT` takes 0.8 to 0.9 s ([the times](../http-chain.md#times)).

**Test.** The codec's `bad_input` tests hold `are_valid` to the refusals of `parse`. No test times it.

**Cost.** None.
