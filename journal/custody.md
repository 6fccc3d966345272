# What a witness holds

**Problem.** Outside testers lost confirmed blocks in 0.4.0, and got false "ready"s, false 404s and 409s for confirmed bytes. Thirteen findings had one cause: nothing defined "this node holds the block".
Receipts, polls, readiness, the handover and the start each combined an entry's flags in their own way. The handover borrowed the test for "ready", which means "has it, or need not wait", and covers 64 heights.
We had mended such cases one at a time, most recently with [inherited names](bugs/heirs-hold-only-a-rival.md). That kept a block's name and not its bytes, so it hid the loss.

[The guarantees](../docs/guarantees.md#what-each-answer-rests-on) have the rules. This entry has the reasons.

## Stored and waived

*Stored* comes from the log alone (`table/stored.rs`), and is all that a node tells others. *Waived* takes a cancel or a refusal, and decides only this node's own "ready".
A failed read, a fallen horizon and a waiting header are neither. So each now costs time, where it used to give a wrong answer.

## The estate

A witness takes office once it has stored each block of its window that may have been confirmed (`epochs/estate.rs`). A block may have been unless the sources that lack it would be enough to take office by.
So one function, `Sources::is_enough`, says whom to hear, what to store and what to close. A block that only a liar names holds nobody back once the others have answered.

A block that the client has not admitted, or that has a delivered rival, is *inherited*: logged, served and named, and not delivered. That is format 9.

| Other option | Why not |
|---|---|
| Take office only once the whole window is delivered | A node that has delivered the loser never delivers the winner. A judge with no verdict on old blocks would stop every handover. |
| Deliver the blocks regardless of the judge | It breaks the judge's promise. |
| Keep them as rivals | A node keeps 16 of those, and a client's fetches push them out. |
| Store only the block that most sources hold | With a witness away, the sources may be split, and the confirmed block may be either. |

## Bound heights

A closed height got no receipt at all, so a handover beside slow judges refused good blocks. A height is now *bound* if the sources leave only the inherited block possible there, and that block gets receipts.
Only a height that is really in doubt is *shut* (`limits.rs`).

## Every start

A disk may be old at any start. So a witness is out of office until it has heard most of the others and stored their estate. It closes nothing then, and [owes no block that few have](bugs/wt2-stray-block-is-inherited.md), since an old disk counts as faulty anyway.
After a second a bare quorum does, itself included. Otherwise one of three could not restart while another is down.

A witness with a third of the weight is beyond the bound on faults by itself, and nobody can outvote it. It counts heads instead, and stays out if most who answer have gone on to a later epoch.

Our first version waited ten seconds on a fast chain, for blocks that the sources had pruned since they had named them. It now asks for their floors every second.

## What a return leaves in doubt

A returning witness hears most of the others, which may not settle a block that few hold. Our first rules decided at once and for good, and testers broke both ways: a block that was left out [was the winner](bugs/wt1-restored-witnesses-vouch-for-the-loser.md), and one that was inherited [was a stray](bugs/ka2-inherited-stray-shuts-out-a-block.md).
So the survey now goes on while the witness serves, for those heights alone. Further answers make it inherit a block that it had put off, or forget one that had no quorum. A denial [counts from the start on](bugs/kd6-second-heir-keeps-a-stray.md), whatever its witness names later.

To stay out of office meanwhile would stop a chain of four whenever one is down and another restarts. We also tried to rank a height's blocks, and let the likeliest get receipts. Among three, the loser that a restored witness had just delivered then outranked the winner. So any inherited rival now withholds the receipt.

A return also [closes](bugs/ma3-restored-witnesses-confirm-a-pruned-height.md) the heights that its sources have pruned and its disk lacked. We first left those to the watermark, which a position can hold back for good.

A block without a quorum [may still get one](bugs/nd1-receipt-outlives-its-disk.md) from a receipt of the lost disk, for as long as a producer's wait lasts. So the producer counts only [a stable quorum](stable-quorums.md).

## Ended epochs

A roster's `genesis` line ends every earlier epoch, at once and whatever the disk says.
The line also says that the chain has begun, so empty disks cannot begin it again. The line that `refound` writes is `open`, since a refounding may consist of newcomers.

## 409

A refusal is final, so it rests on witnesses that have declined, closed or pruned the height, and never on a timeout. The producer logs each confirmation, and refuses no such block.
That record is not synced before the 201, which would add a sync to every confirmation. A producer that has lost it can still refuse its confirmed block at a shut height.

## What it changed

[The wide histories](roster-mixes.md#wide-histories) have the simulated counts, before and after. They found three stalls in the first version, all from headers that had been excused and now had to enter.

## Cost

- A handover takes as long as the new witnesses need for a whole window, and waits while the only holders cannot read.
- A restarted witness votes only after a survey and the blocks that it missed.
- A silent judge makes its node unready.
- Inherited blocks can take the disk space of two more windows.

## What it leaves

- Without a closed `genesis` line, a quorum of empty disks that reach nobody else still look like a new network. So cut off, a quorum of old disks looks like a restart. No message can tell either apart.
- A roster without epochs, one with under two public members, holds no witness back after a start.
