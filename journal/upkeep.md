# The upkeep: the same answers for half the work

**`Mesh::handle_timeout` takes half the CPU at a real idle node that holds 110 blocks, and the whole node 0.72.** A simulation of small blocks takes 0.70.
No answer and no datagram has changed. The aim of a third of 0.5.0's idle CPU is still missed.

## The problem

On the slowest machines of [the full-size run](full-size-0.6.md), what a node spends with or without a block takes a third of what the host leaves.
[Idling](idling.md) measured nodes with no block at all. Once a node holds a window, the upkeep is half of its profile, where it was a third.

## What each change gains

These are samples of `perf`, with callees. Each change is inside the function of its row, so one pair of builds shows all. No build had a single change.

- **Real:** `scripts/idle.py BINARY 80 110`. Eight nodes that are no witnesses, for 20 s at 2 kHz, one run for each build.
- **Simulated:** `rhizome sim --nodes 80 --blocks 110 --block-size 1000 --loss 0.3 --hollow --threads 1`, at 150 Hz, both builds at once. Four nodes in five are witnesses there.

| Function | Change | Real, before | After | Simulated, before | After |
|---|---|--:|--:|--:|--:|
| `Gate::lacking` | It returns at once if no run of the inventory has a lacked height. That is one search for each run. | 723 | 45 | 3,271 | 215 |
| `Read::highest` | One call gives the newest height and the lead. The panel keeps its `others`, and is weighed in one walk. | 178 | 68 | 1,476 | 521 |
| `word_since`, `is_enough` | The same walk, and no second count unless a vote is unsettled. | 200 | 101 | 918 | 625 |
| `Table::enter` | In a chain with no skip, one step gives the stride. | 80 | 4 | 325 | 38 |
| `Epochs::handle_upkeep` | The roll no longer searches for each of its own keys. | 68 | 21 | 446 | 265 |
| `Forest::review` | Each parent's stripes are counted once, and a small forest visits 8 stripes for 32. | 135 | 132 | 1,294 | 960 |
| `refresh_links` | One count of the stripes, and one median of the losses. | 157 | 137 | 1,124 | 942 |
| `Voter::review` | If all of a vote's heights are entered, it looks only at the newest. | 115 | 105 | 786 | 672 |
| `held_heights` | It joins runs as it goes. | 0 | 0 | 341 | 187 |
| **`handle_timeout`** | | **2,240** | **1,118** | **12,440** | **7,069** |
| **All** | | **4,596** | **3,322** | **19,502** | **13,618** |
| Control: signatures | None | 586 | 576 | 295 | 287 |
| Control: `begin_turn` | None | 109 | 109 | 502 | 503 |

At the real node, the gains of `Forest::review`, `refresh_links` and `Voter::review` are within the noise.
The simulation took 130 s of CPU before, and 91 s after.

The script's own figure for the median node that is no witness was 22.6 and 26.9 ms in 2 s before, and 20.8 after. The last two were being profiled, in part.
The host's load was near 100 on 32 cores. Three more runs in turns were given up at a load of 250, where a publish failed. So the table is the evidence, and those figures are not.

## That nothing changed

38 runs had the same hash with both builds: the one above, 29 fault mixes of the editions 2 and 4 to 7, and eight scenarios. Those have partitions, pauses, restarts, catch-up, hostile producers, sentries and followers.

## What is left

Of the real node's 3,322 samples, signatures of vouchers take 17 %, sends 10 %, [checks of stored blocks](scrubbing.md) 5 %, and sleeping 5 %. The upkeep takes 34 %, of which the trees are 7 %, and no other part is over 4 %.

| Not built | Why |
|---|---|
| To remember each inventory's answer, or the panel's word | They decide "ready" and 404, and each change of the table or a vote would have to void them. What is left of the three is 6 %. |
| One walk of the table beside each inventory | An inventory with one low height would have the node walk its whole tail. But a sparse chain still costs a search for each height, and was not measured. |
| To review trees or the window more rarely | It changes runs. |
