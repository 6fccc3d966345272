# Lookouts: how a node that goes by its lot sees a handover

This is history: [vouchers](idling.md) have replaced the lot and its lookouts.

**Problem.** A node must learn within 5 s that its witnesses have left office, or [it is ready without their successors' blocks](bugs/lot-outlasts-its-epoch.md). But 3,000 nodes cannot all poll 64 witnesses every 2 s.

## Options

Only the last was built. These figures are calculated.

| Option | Why not |
|---|---|
| The lot counts only answers of the node's epoch | Our first guess. But most of a lot are no witnesses, and name the old epoch for up to 30 s themselves. |
| Any later epoch in a lot's answer sets off a read | The news then spreads by one round of 2 s a hop. Among 3,000, four lots in ten have no witness that has moved. |
| A lease: witnesses announce a handover 40 s ahead | It is exact, but each change of stakes would take 40 s, and wishes would have to be kept that long. |
| Always read the witnesses | 1,500 polls a second for each. |
| Poll ten seats, drawn by weight, with each round | Chosen. It adds about 230 polls a second for each, and twice that at 30 % loss. |

## The rules

- The lot's word holds for no later time than one at which nine of the ten have voted, and six have agreed. It never goes back. Otherwise the node reads all witnesses.
- A block can be confirmed while just under a third of the seats are still in office and in reach. Nine of ten are among those at one node in 2,800.
- With 2 % of the seats failed, 1.6 % of the nodes read all witnesses.
- When a node moves on, its lot's last word lasts its 5 s, as that of former witnesses does.

## Polls that were not needed

The estimate above forgot the round trip. A node polled each lookout again every 45 to 60 ms until its answer came. Now it waits 300 ms after a round's first polls.
Simulated among 200 nodes with round trips of 200 ms, the witnesses got 16,178 direct datagrams from the others in 8 s, in place of 22,346. With round trips of 20 ms they get 15,200, most of them for the lots.
At 30 % loss there is no gain: 22,649 and 23,226 from afar, 24,732 and 23,596 from near. Fewer lookouts would weaken "ready", and rarer rounds would leave no time to read all witnesses after a failed one.

## Two rules that failed

- Four of seven, and only an abstention voids a round. [A cut around the seats](bugs/cut-around-the-seats.md) left one node in eight ready.
- All of seven, and a failed seat is drawn again after a read of all. A first cut of 30 seats then moves all lookouts to the other 34, and by calculation a second cut fools one node in 29.
