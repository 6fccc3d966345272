# I7. A validator that leaves a simplex chain of 14 ends

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** It exited with "there are 13 pins, but a node has only 12 neighbours". Real processes, 3 runs of 3.

**Cause.** A follower pinned every other node.

**Fix.** Among over 13 nodes, only those within four places of each other in a ring do so.

**Test.** `a_validator_that_leaves_fourteen_goes_on_following` in `integrations/simplex/tests/stalls.rs`.

**Cost.** Among so many, a follower may get its blocks through other followers.
