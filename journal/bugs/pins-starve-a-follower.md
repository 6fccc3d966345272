# A follower stays unready for a block that its pins do not deliver

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** The witnesses confirm a block that the judge of a follower's pin refuses. The pin is ready. The follower, or a hidden member, is not, until 64 newer blocks have come.
The same happens if the pin has cancelled the block before it came, or if the pin's window is shorter than the witnesses', and the follower needs a block that the pin has pruned. No answer is wrong.

**Cause.** A pin passes on the witnesses' word, which lists the height. But the pin's inventory does not, so the follower never gets a header. An inquiry, which would search by hash, begins only at a height that has one,
and seeks only a block that a pin names.

**Fix.** If no pin offers a needed height for a second, the follower canvasses its pins for the block that the witnesses hold there, and seeks that by hash.

**Test.** `a_follower_gets_the_block_that_its_pins_judge_has_refused` in `crates/rhizome-lab/tests/control_plane/starved_nodes.rs`.

**Cost.** None while the pins offer all.
