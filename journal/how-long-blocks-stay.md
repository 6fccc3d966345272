# How long blocks stay below the window

**Only the node's own clock and a lasting shortage end a stored block's time. Neighbours can lengthen it, for as long as they make progress.** This follows [keeping blocks by time](retention-by-time.md).

## The problem

Testers of 0.6.0 lost confirmed blocks in five ways, each with default or documented settings:

| Bug | What ended a block's time early |
|---|---|
| [CR3](bugs/cr3-restart-deletes-young-blocks.md), [LE4](bugs/le4-transports-make-a-node-give-up-young-blocks.md) | Most neighbours had pruned it |
| [DK1](bugs/dk1-full-disk-leaves-gaps.md) | One reading of a full disk |
| [CR6](bugs/cr6-small-largest-block-leaves-no-tail.md), [PU7](bugs/pu7-young-blocks-get-half-of-the-disk.md) | Limits that the manual did not state |
| CR2, DP1, PU1 | The holder's deadline, while a neighbour was fetching |
| [JN2](bugs/jn2-unused-rounds-push-out-confirmed-blocks.md) | A hostile producer's unused rounds |

## The choices

The alternatives were argued, not built, unless a row says otherwise.

| Question | Answer | Why not otherwise |
|---|---|---|
| Where does a start get ages? | From each file's time of last write | A hint file of heights and times needs writes, an inode on a full disk and a check against a log that was rolled back, and 0.6.0's directories have none. Pairs of height and time are also wrong for a block that was fetched late. |
| What if the wall clock has stepped, or all nodes were down for long? | A block that looks old stays for `retain_seconds` from the start, until most neighbours have pruned it | By the wall clock alone, an outage of all nodes would delete what one of them had yet to fetch. With no ages at all, a node that was away for long reports its gap two minutes late: a trial patch failed `a_node_that_was_away_for_longer_reports_its_gap_at_once` so. |
| From when does age count? | From the storing | From the listing, a block that came late was pruned as soon as it was announced. |
| Who is fetching a block? | A neighbour that lists it or a lower one, and does not hold it | Listed heights alone miss the headers that have yet to come. The bit `is_filling` is set all the time on a sparse chain. |
| For how long? | While the lowest such block changes once a minute. After that the neighbour has no say until it has lacked no expiring block for a minute | With no bound, a holder and a neighbour whose judge ignores a block wait for each other up to the limits. With a minute for each block, such a neighbour would slow the floor for good. |
| And if its link fails meanwhile? | The old blocks stay for a minute | The first build asked only the present links, and a tester's cut of 4 s cost a real node 600 of 900 blocks. |
| When is a missed height given up early? | If most neighbours have pruned it, none offers it, and 5 s have passed | The first neighbours to link may be transports. So the bits `is_filling` stay, which 0.6.0 needs anyway. |
| How much of a disk? | All but 256 MiB | Half of the manual's 2 GiB is less than the tail's bytes. |
| And if something else fills it? | The allowance is the highest of the last minute | Pruning at each `ENOSPC` feeds the other program until no young block is left. The node's own growth needs no quick answer, since it does not change the sum of free and taken. |
| And once it has lasted? | The allowance follows each reading while the disk keeps running full | The first build waited a minute for each halving. A tester's real producer, whose tiny files were a quarter of what they counted, stored for 10 s and was then full for another minute. |
| And a quota? | A minute of refusals beside free space sets the allowance for half an hour | One refusal may be a passing fault. |
| Unused rounds under a clock? | The tail keeps what they would push out | Counting them like unnamed heights needs places and refusals too, and then a lone honest producer stops until a host names its heights. |

## What a hostile neighbour can do

It can feign progress, or link anew, and so keep a tail at its limits. Those are checked before any reason to keep a block, and `config check` states them.
