# The stalls of the wide histories

[Fourteen of 5,000 wide histories](bugs/fresh-wide-histories-stall.md) and seed 100,161 stalled, or had a node that was ready without a file. **They had eight causes, all in the node.**
Each now has a cure, and a scripted test that fails without it. All runs here are simulated, except those of [the accepted blocks](#accepted-blocks-that-did-not-reach-most-nodes).

## The causes

Each was found by printing the stalled node's table, gate and inquiries.

| | Seeds | Cause | Cure |
|---|---|---|---|
| D1 | 100,161, 201,937, 202,811, 203,288, 203,992, 204,918 | A judge refused a block that no pin listed. The search dropped its header, so nothing recorded the refusal. | The search hands the header to the gate. |
| D2 | 202,924, 203,500 | Most neighbours offered a height, for a rival that the judge had refused. The node waited for the first header's block. | Offers prove nothing at a height with a refusal, as at a disputed one. |
| D3 | 203,292 | A full disk kept its last places for the oldest blocks. A newer one had precedence and did not fit, so nothing was fetched. | The fetcher chooses among the blocks that fit. |
| D4 | 201,152 | One witness had moved on and another fell silent. The old ones had no quorum, so a newcomer never caught up, and the handover waited for it. | It counts then, [if such newcomers are under a third](#the-handover). |
| D5 | 200,168, 203,979 | A node had lost the file of a confirmed block, and most of those that it asked had delivered the loser. That excused the height. | An inquiry first seeks the lost block by its hash. |
| D6 | 203,397 | A follower's judge refused its pin's loser. The pin named the winner, but was only asked for its header again, and showed the loser again. | The inquiry searches for the named block, and D1's cure shows its header to the judge. |
| D7 | 202,389 | A header waited for a place when its block was inherited. That gave it one, but the gate was not gone through again. | `Gate::show_inherited` reports each newly inherited header, and not only new ones. |
| D8 | 203,277 | In a refounding by three empty disks, a liar that was no witness claimed an office in the new epoch. It was a third of the others, by heads. | Such a claim counts only from a witness. No honest member makes another. |

`prototypes/founding_model.py` tries D8's one decision on every view, among up to seven members. Of 20,843 views in which an honest member shows that the epoch has a past, an empty witness starts anew in 574, with the cure as without it.
Those take a quorum of lost disks. The cure leaves [CO10](bugs/co10-members-without-stake-stop-a-founding.md)'s kind of lie, but only among four members: the same outsider can name a later epoch, and one witness of four can claim either.
Counting the witness's own head would end those stalls, and start wrongly in 169 more views, so it was not taken.

The tests are in `crates/rhizome-lab/tests/control_plane/stalls.rs`, but for D3's in the mesh's `fetcher.rs` and D7's in its `gate/tests.rs`.

Two trial cures were not taken. One for D5 kept the height awaited while the first fetch ran. But offers name only heights, so that fetch asks those that hold the loser, and the node is excused before it begins and after it fails.
One for D1 handed a header over only where the gate had none, which would have left D6.

## Fresh histories

| Seeds | Code | Confirmed blocks | Failed |
|---|---|--:|---|
| 210,000 to 210,120 | These cures, without those of the witnesses and of retention | 18,533 | 210,089 and 210,110, by [the 409 of a producer without a record](bugs/wiped-producer-refuses-confirmed-bytes.md), which has since been cured |
| 220,000 to 220,941 | `e801770e`, with all of them | 138,251 | **None of 942** |
| 220,942 to 221,253 | `9fd09a6e`, with the compact format and vouchers | 39,276 | 221,055, by [a ninth cause](#a-ninth-cause), which has since been cured |
| 221,254 to 222,133 | `232677db`; 280 of them with young blocks kept | 129,259 | 221,542, by [a tenth cause](#a-tenth-cause), which has since been cured |
| 222,134 to 222,193 | `c589b307` and the change of `f54cf781`; 40 with young blocks kept | 11,039 | None of 60 |
| 222,194 to 223,573 | `4050a0dd`; 680 with young blocks kept | 194,912 | 222,555, 223,395 and 223,540 |
| 223,574 to 224,999 | `a8caaca5`; 720 with young blocks kept | 195,168 | 224,005 and 224,798 |

A history takes about 4 s of CPU on a crowded machine. **Seven of the 5,000 from 220,000 on failed, and none lost a block.** [The release's checks](release-0.6.md#the-wide-histories) have the last five. Each had a cause of its own, so further causes are likely.

## A ninth cause

Seed 221,055 stalled after the compact format had reshuffled the histories. One of two witnesses had inherited two blocks that its judge refused, so it listed them in its votes and offered them to nobody. The producer had pruned them.
An empty member needed that vote, and an inquiry began only at a height with a header, so it was never ready while the chain stood still. Followers already asked their pins about such heights.
Now a member that is out of date inquires about a needed height that no neighbour has offered for 10 s (`unheard.rs`). Offering refused blocks would be quicker, but a judge refuses a block so that its node does not spread it.

## A tenth cause

In seed 221,542 a producer said `busy` for ever. It guarded one old block that no witness answered for, its window was full, and it had restarted.
Silence counts against a block only while the witnesses answer for a later one, and the new process knew of none: its log showed the others as confirmed, so it never asked for their receipts, and it could sign no new one.
A process now begins with the newest confirmed block of its log that the roster admits, and probes with that. It then sets the old block aside after a minute, as it would have without the restart.

The seed's block had lost its file before its delivery. A real node finds that out by reading the file again, which the histories' model of the reader does not do, so a real node would not have stalled in this very history.
The model was left as it is, since it helps the node less. `so_it_does_if_the_producer_restarts_meanwhile` in `control_plane/unconfirmed.rs` loses no file, and stalled without the cure. It is what an operator does who restarts a producer because it is `busy`.

## Histories with a fast chain

The wide histories seldom outran a window with the tail on, and demanded nothing of it. `Plot::fast` adds rushes of 200 blocks a second, while the nodes that a quorum can spare are away. No node may then prune a young block, and all must deliver those in the end.
With `retain_seconds = 3` in place of 120, four seeds of four break both demands. The old seeds play as before. These histories have no faulty witness, since such neighbours may bring back the rule that counts.

## The handover

`prototypes/stranded_model.py` searches every order of one handover in 274 networks of up to six members. Any member may go unheard at first, and one may lie and then fall silent.

| An empty newcomer counts | States | Networks that can stall | Of them, ones that could not before |
|---|--:|--:|--:|
| Never, as in 0.5.0 | 47,901 | 59 | |
| Once the old witnesses that stay are no quorum | 54,465 | 36 | 24 |
| That, if a third of the new set are sound and stay | 52,837 | 32 | 4 |
| That, if the newcomers that are heard to be empty are under a third | 49,109 | 16 | 4 |
| **That, if the newcomers that are not known to have caught up are under a third** | 47,901 | **0** | 0 |

The script has the first, second and last rules. Under none can both sets confirm.

The second rule was the trial's, and cured its seed. But a liar can claim to have moved on while an honest witness is away. The others then hand over to newcomers that are all empty, and those can never take office.
The model has no blocks, no old disks and no second handover.

## Accepted blocks that did not reach most nodes

[The last check](final-check-0.5.md) saw some, and kept no record. A copy of its recorder now also asked each block's producer by hash at the end, and listed the marks on its disk.
Real processes of 0.5.0, with three producers among five or seven nodes, at 2 to 30 % loss, amid kills and pauses:

| Runs of 150 s | Confirmed | Accepted, and never confirmed | Of them, at half of the nodes or fewer | Of them, missing at the producer |
|---|--:|--:|--:|--:|
| Six of the tester's | 2,067 | 120 | 0 | 0 |
| Four in which each cut isolates a producer for 15 or 30 s, with windows of 16 and 32 | 2,394 | 118 | 31 | **0** |

**None was lost.** Each was [abandoned](../docs/guarantees.md#when-a-quorum-is-missing): its producer was cut off while the others confirmed over a window of blocks. It had the mark that only an operator removes, and was served by hash.
The check demanded more than the guarantees give. That the first sighting had this cause is likely, and cannot be shown.

## Tests that were changed

The three tests of `roster_mixes/wide/tests.rs` that play 100,161, 203,277 and 200,168 are no longer expected to fail. Their bodies are unchanged.

`so_it_does_while_a_neighbour_catches_up` found 161 files once the cures had shifted its seed, as it does on 0.5.0 with one seed of eight. The mesh had 158, as designed, and three blocks came within 99 ms.
The test's disk pruned 100 ms late, and lacked the node's wait for a place. `892e720b` counts that lag in blocks, and needs a second reader.

[The safer defaults](safe-defaults.md#tests-that-were-replaced) list the others.
