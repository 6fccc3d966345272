# A follower never hears of a block that its pin has as a rival

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds.

**How it showed.** Several producers signed one height. A follower stayed unready, although its pin was ready.

**Cause.** The pin's first header never got its block, and the pin stored another as a rival. It told the follower that the witnesses hold that height, but named only blocks of its own first headers.

**Fix.** A node that goes by its pins says so in an inquiry, and then gets the names of such rivals too.

**Test.** `a_follower_takes_a_block_that_its_pin_has_only_as_a_rival` in `crates/rhizome-lab/tests/control_plane/inquiries.rs`.

**Cost.** None known. Members that ask the witnesses get the same names as before.
