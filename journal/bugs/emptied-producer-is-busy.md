# A producer that has lost its disk can be `busy` while it fetches its old blocks

**Status:** fixed. **Found by:** [the last check of 0.6.0](../final-check-0.6.md), twice, on `1ad98b49`.

**How it showed.** Each time a sole producer had started empty, got its word and had already signed again. Then every `PUT` got 503 `busy` for a while. No block was lost.

| Run | Blocks | `busy`, in s after the start | Breaks | Load on 32 cores |
|---|---|---|---|---|
| `audit/run.py faults` | 8 MiB every 2 s, under witnesses | 5 to 15 | `on-time`: one block took 10.6 s at every node. | Under 40 |
| `audit/voyages.py BINARY hurried-hosted OUT --seed 11` | 33 small ones a second, under the host's finality | 17 to 34 | `recovers`: 48 blocks took up to 19.7 s. | About 130 |

**Cause.** The producer guarded each block of its own that it fetched, and signed nothing until the witnesses had confirmed those again: see [UP4](up4-replaced-disk-abandons-confirmed-blocks.md).
It also waited for its neighbours' copies of each. That explains a `busy` which the control plane repeats. The two runs above were not played again, since their timing does not repeat.

**Fix.** A block that came from others needs neither wait.

**Test.** That of UP4, in which every `PUT` must be accepted.

**Cost.** As there.
