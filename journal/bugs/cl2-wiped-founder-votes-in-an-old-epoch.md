# CL2. A former founder of the simplex example, with an empty disk, finalises other blocks

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** The only founder had left. It returned with an empty disk and was cut off for 6 s. It executed 20 new blocks as 1 to 20, and then went on with the true chain. Real processes, 3 runs of 3.

**Cause.** A missing `progress` meant genesis. And a block's ancestors were followed back by view, with no look at the last digest.

**Fix.** A new disk votes only once over half of all nodes have asked it for certificates in no later epoch than its own, and remembers that. A flag for founding would have stayed in the command line of a node that is wiped.
Ancestors must lead to the last executed view, and to the digest that the process has executed there, or to the epoch's origin.

**Test.** `a_former_founder_that_returns_alone_*` in `integrations/simplex/tests/stalls.rs`, and `a_block_of_another_chain_has_no_ancestry` in `src/bin/chain/app.rs` there.

**Cost.** A chain begins only once most of its nodes run, followers included. If most nodes lose their disks and are cut off together, they still look like a new chain.
