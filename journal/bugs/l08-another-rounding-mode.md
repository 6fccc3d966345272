# L8. Under another rounding mode an honest node is cut off

**Status:** fixed. **Found by:** outside review.

**How it showed.** Under a host that had called `fesetround`, a node decoded wrong bytes, recoded them, and was cut off by three of four neighbours.

**Cause.** The decoder's elimination in floating point is exact only when floats round to nearest.

**Fix.** Each decode tests the mode, and under any other leaves all the work to the field. The review's extreme inputs are now `crates/rhizome-codec/tests/codec/extremes.rs`.

**Test.** `a_generation_decodes_under_every_rounding_mode` in `crates/rhizome-codec/tests/codec/rounding.rs`. Real processes: `audit/links.py rounding`, 3 of 3.

**Cost.** Slower decodes under such a host. Not measured.
