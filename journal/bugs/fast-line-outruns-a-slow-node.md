# On a fast line, a node that is short of CPU gets a block only when the load ends

**Status:** partly fixed. **Found by:** `scripts/relays.py`, once it kept ten blocks on their way.

**How it showed.** The last node of a real chain shared two cores with the producer and the script, and got twelve blocks of 8 MiB a second. In one run of three it still lacked one block after 8 s, while it delivered all later ones.
By then the chain was 85 blocks further, with a window of 64, so it would probably have become a gap. Every other node had it.

**Cause.** One is traced, in a second such run. The node's socket overflowed, with 67 % loss in the first run, and the round trip was short. So its neighbour sent nine generations five times each, and took it for wasteful (`WASTE_DEMOTED`).
A wasteful peer gets the rest of that block only after all live traffic, and on a full link there is always some.

Simulated nodes on one core are demoted too. In the test, a block came after one that was 20 heights later, though we did not trace that one. No simulated block was lost. We first took runs that broke `arrives` for this bug, but they had only ended before the backlog did.

**Fix.** With [the rules for slow machines](../slow-machines.md) and [the slack](../slack.md), no simulated block is overtaken by 16 others, on 16 seeds. We did not find out which rule does that.
We considered forgiving the waste when a peer halves its grant, as a sender does when its own rate halves. But a hostile peer sets its own grant.

**Test.** `a_node_that_is_too_slow_for_its_line_leaves_no_block_behind` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Still open.** A node can still be demoted as wasteful, and the real run was not repeated.
