# Leaps on probation

**Problem.** A sole producer is trusted, so its headers move every watermark. One block of a stolen key closed a million heights ([Z4](bugs/z4-disowned-block-keeps-the-heights-below-it.md)),
and a window of far blocks pruned the chain ([B1](bugs/b1-window-of-far-heights-ends-the-chain.md)). Disowning the key undid neither.

## The rule

A chain's *stride* is the median of its last 64 steps. A *leap* is a step of over 16 strides, and over 64 heights and the horizon. It is on probation until 1,024 blocks have followed, or the bytes of 144 of the largest.
Meanwhile the blocks above it push nothing out, and no witness promises its skip. Nothing has to be undone when the roster disowns it.

- The window goes by the distance between listed blocks, and not by the header. The first header of a process skips nothing, and a thief starts a process.
- A long absence looks the same in the table. The witnesses' answers to polls tell it apart: a third have come beyond the hole, and say that they have no leap on probation.
- An empty node lists the newest blocks first, so it treats the heights below its lowest as such a hole.
- The probation's room is saved before the block is delivered. Skips that 0.4.0 has promised have no such mark, and stay promised.

The same stride says when a sparse chain is near its successor's term ([SR5](bugs/sr5-sparse-chain-stalls-at-a-change-of-key.md)).

## Options

All but the last were weighed by argument.

| Option | Why not |
|---|---|
| Require `positions` in every roster | A sole producer needs no position, and whoever writes `"trusted"` has the bug. |
| Drop the promise of a disowned block | A node that has the proof may be away, or have pruned past it. A block confirmed there would then have neither a delivery nor a gap. |
| Lower the watermark on `--disown` | A 410 and a `gap` are final, and clients have acted on them. The pruned blocks would not come back. |
| Prune the far blocks among themselves, above the watermark | A delivered block stays readable until the watermark passes it. |
| Take no further block until somebody confirms the leap | A chain with a leap at each epoch would need a position or a person. |
| Delay the promise of every skip beyond the horizon | Every step of a sparse chain is one, so it would always keep a second window. |
| **Delay only steps far beyond the stride, for as long as a second window lasts** | Chosen. |

## What failed on the way

The first came from real processes, and the others from simulations.

- Nodes inferred an absence from the witnesses' floors and heights, [which failed in two ways](bugs/ke1-restart-ends-a-probation.md).
- A node with no epoch took "no other witness objects" for an answer, and passed the leap.
- Among two trusted producers, 300 far turns did not fit an answer to a poll, whose floor then made the leap look like an absence. A block that came live is no longer doubted.
- A wiped producer signed in the hole below its lowest header, as it may below a leap. A hole that may be an absence now opens no height.
- A chain that turned sparse asked each witness 188 times in 320 blocks for proofs that none could give. A node now asks for none while its own probation lasts.

## Cost

- After a leap a node keeps up to 1,040 more blocks, in the room of `retain_blocks` + 32 of the largest. A gap at the leap is reported that much later.
- A node with `retain_blocks` under 128 reports a gap for a leap if large blocks use up its room before the witnesses' is.
