# Five verdicts that rested on too little

**A node acts against a peer only on proof, and gives up on a block only by its own clock.** An outside attack on 0.2.0 found five places
where it did not. Each cure is below. [The watermark](watermark.md) was a sixth.

## An early claim is not a lie

The producer shunned any neighbour that reported a generation which it had not sent yet. But manifests run a hundred generations ahead of the pieces, so
whoever knows the bytes can code valid pieces first, and *honest* neighbours then report them. One `prophet` among 30 nodes gave a p99 of up to 13 s.

| Try | `prophet` | Seven sinkholes among the producer's twelve |
|---|---|---|
| 0.2.0: shun the claimant | 0.6 to 13.0 s | the second block is on time |
| Ignore the claim, and seed the generation anyway | 0.64 to 0.67 s | 1,578 and 1,713 ms for the second and third |
| **The same, and the claimant is no witness for that generation** | the same | on time again |

We had thought that the rule only saved time. It was also what kept sinkholes from vouching for each other. Taking away a claimant's vote on that one
generation costs an honest neighbour nothing. Relays no longer hide ranks from the producer, which they did to be safe from the old rule.

## A false signature is proof

A forged query was checked on the packet thread and then counted as a malformed frame, whose worst outcome is shunning, which spares pins. We first meant to
ration the checks for each link. But an honest node passes on only what it has checked, so one forgery proves its sender hostile, and it is cut off like a polluter.

## A query has a date

A query signed only its name, so a recorded one could be replayed for ever against its signer's four a second.

| Option | Why not |
|---|---|
| A budget for each signer on each link | Honest neighbours pass the replays on, and use up their own links' budgets. |
| A counter | It starts again after a restart. |
| A time, held against the receiver's clock | Nothing else needs clocks to agree. |
| **A time, held against the signer's own other queries** | Chosen. A reading lapses after a minute, so a clock that is set back costs that long. |

A query is checked even when its signer's budget is empty, at the link's expense, because a fresh one is what shows the replays to be stale.

## An offer is not progress

A search sent no queries while any transfer of its block was young, and each new header for the wanted hash made a young transfer. A `staller` kept that up
for the whole 5 s. Transfers are now timed from the search's first pull, and only a live block or a decoded generation puts off the flood. An equivocator can still
send true pieces of false bytes, and so delay the use of a second path by up to 2.8 s.

## The roster is not the only source of generators

A former validator's blocks were "not found" although every neighbour held them, because pieces cannot be checked without the producer's generators.

| Option | Why not |
|---|---|
| Keep former members in the roster | It works, but only for a host that knows to do it, and the roster grows for ever. |
| Fetch unchecked from one holder, and trust the final hash | Nobody could relay it, and a polluter could not be named. |
| The holder commits again, under public generators | About a second of its CPU for each block, at anyone's request. |
| **Generators stay with the block, and are sent on request** | Chosen. It adds 1.3 kB to a stored block. |

Anyone can sign a header for any hash, so a stranger's transfer never counts as on course, and its block is handed over without being delivered. A transfer now holds its
own generators, which removed the rule that ended transfers when the roster changed.

## A receipt needs a disk

`Transport` answered that it had stored each block, and the mesh took that for a sync. Receipts [have left the mesh](hosts.md).
