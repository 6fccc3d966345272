# The checker's excuses

**An excuse must name the very event that it excuses, or go.** 0.2.0's checker had four that could pass a real violation, and no rule that a stored block
is still served. Two excuses are gone and two are narrower. The checker now works out for itself what every node must keep. This supersedes the
excuses in [the checker and fault mixes](fault-mixes.md).

## How we knew

An outside attack made a restarting node delete all its blocks in eight of eight real runs, and the checker passed six. It judged the log, which was
intact, and the recorder's 410s counted as "explicit errors".

| Excuse | Why it was too wide | Now |
|---|---|---|
| A skip of a block that was passed over and pruned | It passed a node that called a delivered block skipped. | Gone, with skips. |
| A confirmed block is lost, and two neighbours were hostile | It never asked who gave the receipts. | Gone. No kept seed needed it. |
| A partition came while the node lacked the block | One long after the thirteenth peer would do. | A fault excuses only the peers taken after it. |
| The block's producer signs twice | Pollution of every equivocator's blocks went unjudged. | Only a `framer`'s blocks. |

We first removed the last one outright. Seed 43125 of the second edition then failed: a polluter's pieces named a manifest that the node never got,
and `cut-off` counts a piece only from its manifest's arrival. Nothing that a witness sees tells which of a framer's two manifests a node holds, so that much stays.
`clean` is still judged for such blocks.

## What must be kept

| Option | Why not |
|---|---|
| Read the watermark from `/v1/status` | The attacked node's own watermark was what was wrong. |
| Count honest blocks, and hostile turns as they come | It ignores the position, so a node could prune for blocks that came early. |
| **Count every signed height that the lab's position has reached** | Chosen. It is the promise's own wording, and one bound serves `catch-up` and `by-hash` too. |

The bound is the highest watermark that *any* node may have. So a node that prunes too early by less than the position's skew goes unnoticed.
The simulator asks for a block whenever a node's floor rises, so a pruning that is early is found even if retention catches up with it later.

With these rules 0.2.0 fails `eraser-devnet` in seven of seven runs on one machine, in two of which it only deleted and stayed on time, and in three of three simulated runs.
The checker did not shrink: the rules on the watermark are longer than those on skips were.
