# X6. In a trusted roster one producer erases nodes whose hosts have spoken

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** After an epoch's leap one producer of four erased all 20 confirmed blocks, although every host gave the position. And the documented cure for a wrong
position left the keepers at 2^41.

**Cause.** In a trusted roster every position named all heights below it. A keeper that restarts gets the old bulletins back from its neighbours.

**Fix.** Only the first position after a start does so now, and any within a term that one producer has to itself. The cure is a changed procedure and no fix: it now restarts every node again once all keepers have
signed a true position, and so does the audit's `cure`.

**Test.** `nor_can_a_trusted_one_once_the_hosts_have_spoken` and `restarts_cure_a_wrong_position_that_the_keepers_were_given` in `crates/rhizome-lab/tests/control_plane/watermark.rs`, and
`audit/positions.py trusted_leap cure`, 3 runs of 3. The second test only checks the procedure, which needed no change of the code.

**Cost.** Hosts of a sparse chain with several trusted producers must name its heights as any others do.
