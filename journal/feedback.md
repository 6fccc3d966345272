# Feedback follows news

A node sends each peer four frames of feedback in the time that the last sixth of the block took to come, and at most one in 17 ms. So a block costs about as many frames however slowly it
comes, and one that stands still costs ever fewer. This replaces two fixed periods and the conditions that chose between them. All figures are simulated.

## The problem

Feedback went by the clock: every 17 ms for each block and peer, while the block made any progress. So on starved cores a slower block cost more CPU, and became slower still.

There was a slow period for blocks that stood still, but it never applied between two nodes that both lacked the block: each answered the other within 17 ms. A `herald`, which announces
many blocks that never come, made that 4.8 MB for each node and honest block, and the honest p99 2.6 s. Now only a node that has enough answers. The others speak of their own accord.

## What went wrong on the way

- **The tail has no news.** The first version slowed down while a far node waited for its last generation, when each frame is another try. Two blocks of 600 took 1.6 and 2.1 s.
  So the period stays at 17 ms while a block lacks only its tail, a peer has all of it, and the deadline can be met.
- **Silence is measured in frames.** A peer counted as out after 60 ms, which at a longer period is no sign of anything. It is now three and a half periods.
- **The herald's manifests were the other half of its harm.** They went ahead of every piece, and with feedback cured the p99 was still 1.8 s. Now only the manifests of the blocks nearest
  to the position do. Slowing feedback by the number of nearer blocks, in place of that, left 1.4 s.

Acknowledging feedback, and repeating only what was unacknowledged, was not built. While a block streams in, every frame has news anyway, and the acknowledgements would be frames too.

## What it measures

| For each node and block | Before | After |
|---|--:|--:|
| 12 nodes on one core: control bytes | 189 kB | 124 kB |
| The same: CPU | 156 ms | 150 ms |
| The target, 100 nodes: control bytes | 210 kB | 204 kB |
| The same: p99 | 701 ms | 701 ms |
| Two heralds among 24 nodes: control bytes | 4.8 MB | 0.89 MB |
| The same: p99 | 2,629 ms | 870 ms |

So it saves little at the target, where there is news in every period. Its two rows are from before the rule for the tail.
