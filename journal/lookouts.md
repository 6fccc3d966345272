# Lookouts: how a node that goes by its lot sees a handover

**Problem.** A node must learn within 5 s that its witnesses have left office, or [it is ready without their successors' blocks](bugs/lot-outlasts-its-epoch.md). But 3,000 nodes cannot all poll 64 witnesses every 2 s.

## Options

Only the last was built. All figures are calculated.

| Option | Why not |
|---|---|
| The lot counts only answers of the node's epoch | Our first guess. But most of a lot are no witnesses, and name the old epoch for up to 30 s themselves. |
| Any later epoch in a lot's answer sets off a read | The news then spreads by one round of 2 s a hop. Among 3,000, four lots in ten have no witness that has moved. |
| A lease: witnesses announce a handover 40 s ahead | It is exact, but each change of stakes would take 40 s, and wishes would have to be kept that long. |
| Always read the witnesses | 1,500 polls a second for each. |
| Poll seven seats, drawn by weight, with each round | Chosen. It adds about 160 polls a second for each. |

## The rules

- The lot's word holds for no later time than one at which all seven have voted, and four have agreed. It never goes back.
- A block can be confirmed while just under a third of the seats are still in office and in reach. Four of seven are among those at one node in six, and all seven at one in 2,200.
- So one lookout that abstains or is silent makes the node read all witnesses. If those agree, its seat is drawn again.

We first let only an abstention void a round. [A cut around the seats](bugs/cut-around-the-seats.md) showed that silence must too.
- When a node moves on, its lot's last word lasts its 5 s, as that of former witnesses does.
