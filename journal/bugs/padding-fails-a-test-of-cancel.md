# A test of `cancel` fails now and then

**Status:** fixed. **Found by:** CI.

**How it showed.** `a_cancelled_block_leaves_the_uplink_to_the_next` failed about once in fifty, with 30 copies on one core.

**Cause.** The test was wrong. It allows 100 kB on the link in 2 s, and a train of padding has 120 kB or more. The first train is due 1.2 s after the link comes up, and is usually over when the test begins to count, at 2.2 s. A stall delays it, or makes it show nothing, so that it is repeated.

**Fix.** The test leaves padding out. Its limit is the same, and it still counts all else on the link. A test in simulated time counts the padding too.

**Test.** The same test, in `crates/rhizome-transport/tests/transport.rs`. Of 20 runs that were frozen for 0.3 to 1.1 s after about a second, three had 130 to 299 kB on the link, of which 120 to 283 kB were padding. All 20 pass, as do 180 runs with 30 copies on one core.

**Cost.** None.
