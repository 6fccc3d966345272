# CP3. Links time out while their packets wait in the node's own socket

**Status:** open. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A member of 13 kept up with ten blocks of 32 KiB a second beside 50 to 55 busy loops. It was paused for 100 blocks of a window of 128. It then lost dozens of links, and reported 24 to 99 confirmed blocks as gaps in three runs.

**Cause.** Each turn reads 256 datagrams and then tends every open block, so the socket falls 1.3 to 1.9 s behind. Links expire by the clock, however much is unread. Their successors start behind the old links' datagrams.

**Fix.** None is known. The tester's trial read on while the socket was behind, and held pulls back. That helped in one real run of four. Still untried: fewer open blocks, less feedback while behind, and no expiry for that lag.

**Test.** There is none. The simulator gives a lead: with the same load, a node on 0.01 cores that is paused for 10 s breaks `arrives` on three seeds of three, and keeps up without the pause. We did not check that the cause is the same, and a run takes over 20 s of CPU.
