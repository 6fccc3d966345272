# Y4. Valid manifests of a neighbour's own blocks can take a core

**Status:** open. **Found by:** a tester of the link and the rations.

**How it showed.** Each of four members had a node open about 15 relayed transfers a second, under headers of 16 MiB that it had signed itself, and sent all their manifests and no piece.
The node used 1.19, 0.97 and 1.03 cores, against 0.08 with the four idle and 0.54 with one attacker (real processes, with debug assertions).

**Cause.** A neighbour may have 512 manifests checked at once. That bounds a queue and not a rate, and most checks run on the packet thread.

**Fix.** None yet. It needs a budget a second for the manifests of blocks that the node does not itself want.

**Test.** `a_neighbour_has_only_so_many_manifests_of_relayed_blocks_checked_in_a_second` in `crates/rhizome-lab/tests/fuzz/busy.rs`.

**Cost.** None.

**Still open.** A node with several hostile members among its neighbours can use more than the one core that is promised under attack, and none of them is cut off. In one devnet run
of 13 nodes at 300 Mbit/s and 30 % loss the p99 rose from 742 to 1,195 ms. On an overloaded machine blocks of 1 MB took up to 3.3 s. More than four attackers were not measured, and since
[Y3](y03-four-neighbours-take-all-relays.md) each of them has a place. Give the node a second core, and take members that do this out of the roster. No fix was tried. The test above is expected to fail.
