# A node is ready with no block at a disputed height

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** Under `schedule = "any"`, two honest producers put different bytes at a height, and one got a 201. Some 20 to 30 s later a node with an empty disk
heard of the dispute, and said that it was ready while it had neither block. That lasted up to 0.2 s. Real processes, 3 runs of 3, and not in one with no races.

**Cause.** Polls waive a height as soon as a rival header is known, before any fetch has failed. That is meant for [a producer whose block nobody can get](c17-equivocation-keeps-a-node-unready.md).

**Fix.** None.

**Test.** `audit/run.py duel` shows it, with `SEED=831139542`.

**Cost.** None.

**Still open.** All of it.
