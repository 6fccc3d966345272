# An outside check of the cures

**Within the stated bounds no height got two 201s, no confirmed block was denied, and no wrong byte was served. One new bug was found: [a small `max_block_size` cuts the young blocks short](bugs/small-largest-block-cuts-the-tail.md).**

A tester who wrote none of the code ran the release build of `892e720b`, with 0.5.0 (`a8bd9de4`) as the control. Its scripts used only the API, the commands and the data directories, and recorded each answer.
All runs are real: 3 to 10 processes on loopback, on four cores of a crowded machine. So nothing here says how fast anything is.

## What held

| Cure | What was done | `892e720b` | 0.5.0 |
|---|---|---|---|
| Stable quorums | A witness gives a receipt, gets its backup, and is healthy again. Two others then store the block within the same `PUT`. | No 201, in 18 of 18 | A 201 on two disks of four, in 3 of 3 |
| | The same, but the first returns only after the 201. Then a second disk goes, and a rival is put. | 409, in 15 of 15 | Not run |
| | Two witnesses give receipts and lose their disks within one `PUT`. | No 201, in 6 of 6 | Two 201s, in 3 of 3 |
| | Two producers race for heights amid cuts, and witnesses get empty or old disks one straight after another. | 64 disks, 249 heights, one winner each, no 404 for it | Held too, so this is a weak test |
| Young blocks | 5 producers, 160 blocks a second, and a pause of 10 s | 0 blocks lost, in 3 runs | 1,472 lost |
| | Pauses, cuts and kills for 500 to 3,000 blocks, kills while catching up, and restarts of all. With one producer or five, positions, judges, a follower, or 30 % loss. | None of 40,130 blocks lost, in 13 runs. An emptied disk was allowed gaps, and had them only in the run of 13,209 blocks. | Not run |
| | Of 600 blocks, 472 lie below the window. With default settings, each witness in turn loses its disk, or all are replaced. | All 600 kept, no 404, and no rival confirmed | Not run |
| | The disk, with blocks of at most 64 KiB, for which `config check` states 87 MiB at most | 10.8 MiB. With default settings the files stopped at 8,193. | 10.8 MiB |
| Final answers | Pruned heights are put and read, also after a restart and a lost disk. | 410 and 424 | 409, and an endless 503 |
| | One of two sentries is down. Three of five witnesses are together. | No 201, and no 404 | 201, and no 404 |
| | `publish_copies = 0`: new, repeated, streamed and cut off | 202 | 201 or 200 |
| Positions | Batches with `from`, and a producer that fills unused rounds | All 100 true blocks stay | 57 are pruned |
| The word | It is given once the node is outdated and cut off, and the node restarts. Later that disk's backup starts. | It signs, and the backup does not | It needs the word again |
| A signer's record | Copies from before the last start, from the last run, and from 0.5.0, beside a lost disk | `outdated`, also after restarts | The first two sign |
| Denials | The first heir of a stray restarts again, and later gets a backup. | The true block is confirmed | 409, without the backup |
| Defaults | An edited roster file, a claimed stake, and a sentry's metrics | All three hold | All three break |
| `Range` and `HEAD` | 1,480 requests on each release's files, with eight kinds of damage, before and after a first `Range` | Right bytes or 503, and all files mended | The same |
| The upgrade | 13 blocks of 0.5.0, then all previews, then 45 generators, kills, empty disks, and a backup of 0.5.0. Once at 30 % loss. | All 74 to 76 blocks at all six nodes, in 3 runs | |
| | A broken stream, a lost file, and the same bytes signed again, each across the change of format | Confirmed, with no evidence and no ban | |

## What an operator may still trip over

None of these breaks a promise.

- **Two 201s came when a second disk went while the first witness was ready, but not yet in office.** That is half of the stake faulty, and 0.5.0 does it too. It happened once by chance, in a script that waited for `/readyz`, and in 2 of 2 tries on purpose.
  With the pause of 15 s gone, only "ready and healthy" guards against it. A roster with `positions = "trusted"` and no position never says that, so its operator must read the problems that `status` lists.
- **Reload a producer's 45 generators at the producer last.** With the previews on, nodes with the old entry cannot take its new blocks, which are `unconfirmed` until a quorum has reloaded. Those nodes say why, and deny nothing. Going back to the old entry disowns the blocks, and is refused.
- A word that is given before the node has learnt that it is outdated must be given again, with or without a restart. The manual says to wait, and 0.5.0 does the same.
- A `HEAD` says 200 for a missing or damaged file until the node has noticed, while a `GET` says 503. In 0.5.0 both say 503.
- `PUT /v1/position` ignores a misspelt `from`, and answers 204.
- The usual size that `config check` states leaves out each file's own overhead: 10 MiB were stated, and 10.8 taken. So it is in 0.5.0.

## Not tried

Power loss, full disks, liars, drawn seats, blocks over 3 MB, and a stopped clock. The `slack` preview did nothing yet in this build.
Later commits were not run. Among them are changes to streams' manifests (`bd600c9e`), to closed heights (`bc06fb14`), and to the young blocks on a small disk (`e291de8c`).
