# KB4. A pin with a new disk hides its follower's archive

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** An archive ran at a follower, whose pin had a longer window than the others and returned with an empty disk. The archive's blocks were then 404 at other members. Real processes, 2 runs of 2.

**Cause.** A pin read a follower's offers and doubts only up to its own floor ([ST5](st5-block-at-a-follower-is-denied.md)), which is 0 until the window is full.
The same test of the floor decided whether a relay reports a silent neighbour, so a holder that was out for seconds was denied too (simulated).

**Fix.** A pin reads them at any height. A relay shows its gate no header from an offer of 6 hops or more, as each follower's is, so a follower's block is delivered only where it is sought.
A relay reports a silent neighbour for any height below the lowest that it lists.

**Test.** The two `a_pin_with_a_new_disk_*` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`. Two unit tests of `heeds_follower` asserted the limit at the floor. They now assert that an unsigned query, or none, gets a follower no hearing.

**Cost.** A hostile follower can turn a 404 by hash into a 503 at any height, as a hostile member can.
