# Keeping unconfirmed blocks

**Problem.** [A producer on the small side of a partition pruned its own blocks](bugs/a01-unconfirmed-blocks-are-pruned.md). It must stop first, yet never stop for good.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Hold a block for as long as its client waits | The wait ends after 10 s, and a client may die. Nothing would free the producer after the heal. |
| Let a later confirmed block free all before it | After a heal, catch-up takes the newest blocks first. The oldest would be pushed out just before their turn. |
| Keep unconfirmed blocks below the floor | The majority's window passes them all the same, and the disk has no bound. |
| Ask for the receipts of every producer's blocks | That multiplies the receipts by the number of producers, for a rare case. |
| Guard each block, and ask for its receipts with no client | Chosen. |

## The cases

- **Several producers.** The next producer has no unconfirmed block of its own, and would push out the last one's. So it also guards the blocks that came while it was out of touch.
  It notices that within 5 s. A chain that makes a whole window in that time, across a change of producer, can still push some out.
  So can a majority that goes on for a window: it has closed those heights, and the client gets 409. Their producer [keeps them beside its window](bugs/b7-other-producers-push-out-a-block.md).
- **A block that can never be confirmed.** A rival's receipts show that. For a closed height, a cancel or a judge's refusal, silence looks like a partition, so the witness says that it *declines*.
- **Any other cause** counts as a refusal by each node that answers for a later block for 60 s, while no overdue one is confirmed. A plain timeout would prune during a long cut.
  A producer with no later block of its own asks about another producer's.
- **Some refuse, and others are absent.** We first gave up after 10 s, to end a stall in the mixes of rosters. That [let one witness have a block pruned](bugs/one-refusal-ends-the-guard.md).
  Nothing both keeps the block confirmable and goes on, since the next block closes its height at the witnesses too. So the producer waits, but only for 3 minutes, which outlast a reboot. It then [sets a copy aside](bugs/one-refusal-ends-the-guard.md#the-stall-that-followed) and goes on.
  Releasing only what over half of the weight has stored would need no copy. But of four witnesses, one rival and one absence leave just half. A producer without a quorum in reach sets nothing aside, since going on would confirm nothing.
- **`publish_copies = 0`.** The producer's own disk confirms a block, so nothing is guarded.
- **Blocks signed ahead of the position** push nothing out until the position reaches them, and then it is too late to refuse. So they count at once.
- **A restart.** The first version forgot what was confirmed, and guarded the whole window again. A producer that was started on its operator's word was then busy at once. The file `confirmed` now has a height, and needs no sync.
- **A burst among several producers.** The first version refused what the window's slack had room for, and a test of backlogs failed. Such a burst may now use the slack, where the producer keeps it until it is confirmed.

## The lab's checker

A refusal starts no clock if a block that it would have pushed out was unconfirmed, and too few witnesses were in reach in the 4 s before. Three simulated scenarios had relied on a producer that goes on without a quorum.
