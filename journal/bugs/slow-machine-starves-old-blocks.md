# A slow machine can lack old blocks for over a minute

**Status:** open. **Found by:** [the run at full size](../full-size-release.md#with-faults).

**How it showed.** On real processes, at `1ad98b49`. Six nodes shared a machine in Oceania whose host took 46 %. They had been cut off for up to 25 s, and the producer's backlog followed.
65 s later they still lacked 29 blocks between them, which broke `catch-up`. They had reported no gap, and other nodes had those blocks. On a machine in Europe whose host took 50 %, a node got a block 96 s after it was published.
With no fault, nodes on three machines whose hosts took 59 to 67 % got some blocks after up to 32 s.

**Cause.** Not traced. Such a machine has hardly any time beside the live blocks, and [old work is sure of only a quarter](../slack.md). But the one in Oceania was idle for a fifth of the whole run.

**Fix.** None. Give each node the cores that [the guide](../../docs/operating.md) asks for.

**Test.** None.
