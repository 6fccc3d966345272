# KC9. A follower in a faultless network blames its pins

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With blocks of 100 bytes, a follower's `status` often said that a pin "is late with blocks or does not take them".

**Cause.** A node repeats a live block's header until each neighbour sends feedback, and takes one that never does for deaf. A pin's first feedback can come before the follower has verified the header.
A pin reads no follower's headers, and answered feedback only if its sender still lacked something. So a follower that already had the block from its other pin got no answer.

**Fix.** A pin answers any feedback of a follower on a live block.

**Test.** `a_follower_that_has_a_block_before_a_pins_feedback_*` in `crates/rhizome-lab/tests/control_plane/pins.rs`.

**Cost.** A few more frames for each follower and block, in place of the follower's repeats.
