# X6. In a trusted roster one producer erases nodes whose hosts have spoken

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** After an epoch's leap one producer of four erased all 20 confirmed blocks, although every host gave the position. And the documented cure for a wrong
position left the keepers at 2^41.

**Cause.** In a trusted roster every position named all heights below it. A keeper that restarts gets the old bulletins back from its neighbours.

**Fix.** Only the first position after a start does so now, and any within a term that one producer has to itself. A node forgets entered heights that are over a horizon beyond what enough keepers name now, and beyond its host's position and its newest entered block. So restarting the keepers cures all nodes.
At first only the procedure had been changed, with a second restart, which a tester of the promises pointed out.

**Test.** `nor_can_a_trusted_one_once_the_hosts_have_spoken` and `restarts_cure_a_wrong_position_that_the_keepers_were_given` in `crates/rhizome-lab/tests/control_plane/watermark.rs`, and
`audit/positions.py trusted_leap cure`, 3 runs of 3. 

**Cost.** Hosts of a sparse chain with several trusted producers must name its heights as any others do.
