# One list of the blocks that a node owes

**Requests for headers, the gate's rooms, fetches, a newcomer's catching up and `status` now go by one order:** the newest 64, those next to the host's own position, the window, the tail. The code is `crates/rhizome-mesh/src/catch_up/`.

## The problem

[The tail](retention-by-time.md) was added below the window, and each reader of the window had to learn of it separately. Outside testers of 0.6.0 found those that had not:

| Reader | Went by | Bugs |
|---|---|---|
| Old headers | Nothing until the node was synced, then random draws, then nothing while 17 waited | [HF1](bugs/hf1-returning-node-deadlocks-on-leaders.md), [HF2](bugs/hf2-returning-node-deadlocks-on-a-roster.md), [DK2 and RS1](bugs/dk2-refusals-stop-the-catch-up.md) |
| The gate | The horizon, or one window of the witnesses' blocks | [JN6](bugs/jn6-node-without-a-host-fetches-one-window.md) |
| Fetches | The newest 64, then the tail, then the window | [CR5](bugs/cr5-returning-witness-fetches-the-tail-first.md) |
| `status`, newcomers | The window | [CR1](bugs/cr1-replaced-disks-lose-young-blocks.md) |

## The choices

| Question | Answer | Why not otherwise |
|---|---|---|
| Do the host's next blocks go before the newest 64? | Their headers are requested side by side. Their blocks go second. | A host that executes at once keeps renewing that claim. A window of 158 blocks of 8 MB would then take 63 s of a 200 Mbit/s line's spare rate before the newest came, and 60 s are promised. Calculated only. |
| What keeps a header that cannot enter from keeping out others? | Once a neighbour has sent it, its height leaves that neighbour's line. | A limit on waiting headers was the bug. Random draws among all lacking heights need about N ln G requests for G good heights among N. |
| When is such a height asked for again? | Sixteen a second for each neighbour: the lowest eight, and eight drawn. Once one has entered, all get in line again. A new roster or list of leaders does that at once. | With the sixteen alone, 1,000 blocks that had got their verdicts behind 489 that had none were not all there after 30 s (simulated). Sweeping without a sign would cost 320 headers a second from each neighbour for as long as a judge is away. |
| Which waiting header goes? | Each neighbour has three rooms: those that its inventory lists, older ones, and refused ones. Of the older ones the longest waiting goes. | By rank, the stuck ones would fill the room, and a header that needs only a moment for its verdict or its neighbours' offers would never get that moment. |
| Whose offers keep `status` degraded? | Those of most neighbours always. Those of fewer only for 30 s after syncing, or after an old block was stored. | A third, as before, is one neighbour of three. Most alone would hide the blocks that only one neighbour with a long window has. Judging each neighbour by its answers fails against a liar that renews its false heights. |
| Does a block count whose leader is not named, or that has no verdict? | Yes | The disk does not stand in for another's until it has the block. |

A height is asked of one neighbour at a time, in a random order of neighbours, and of another after 500 ms. So a neighbour that never answers wins a height again only by chance.

The neighbours' backlists stay with their inventories, in `inventories/`. The table reads them, and `catch_up/` reads the table, so moving them there would make a cycle.

## What went

`Gate::takes_older`, `Gate::lacking` but for what syncing needs, `retention::around_host`, `next_early` and `waits_for_host`, the backlists' draws, the excuse for refused headers in `places`, and the rule that a witness lacks no older block.
A hole went with them. Backlists served only below an inventory's lowest height, although one old block that is not entered can put that far below the others (from reading).

## What the change found

It reshuffled the histories with a fast chain, and seed 8 failed: [young blocks that were not entered had no place in the window](bugs/young-blocks-find-no-place-in-the-window.md).

The histories in which features meet then found that [an emptied node was healthy without blocks that only few neighbours keep](bugs/healthy-without-what-few-neighbours-keep.md).

## Costs

- `ready and healthy` comes later after a lost disk, by the time that the tail takes. So does a handover to a new witness.
- A neighbour can make a node keep 560 waiting headers where it was 280. With a judge that refuses them, it can make it keep `retain_blocks` + 8,728 more, which is under 15 MB by calculation.
- A call for the status goes through all heights that the neighbours list, also at a witness.
- No frame and no file changes.
