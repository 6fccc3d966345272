# Keeping the leaders of a whole tail, on a disk that fails

**Names are runs of indices into one table of keys. The file has two copies of those behind what 0.6.0 reads.** See [HF7](bugs/hf7-named-leaders-are-forgotten.md) and [DK4](bugs/dk4-failed-read-forgets-the-leaders.md).

## In memory

The manual's `height * 256 + round` gives a full tail 2,097,152 names. The sizes are calculated.

| Option | For those | Why not |
|---|--:|---|
| A map from height to key, as in 0.6.0 | 84 MB on disk | It kept only 65,536. |
| Runs of one leader | 84 MB | Leaders change with each round. |
| Runs with a table of keys each | Up to 69 MB | Among thousands of validators, few keys repeat within a run. |
| Only the heights that neighbours list | Little | The host names them before any neighbour has sent its pages. |
| **Runs of indices into one table** | 8 MB in memory, 2 MB a copy on disk, or 4 MB with over 256 keys | |

Twice that many names are kept below the position. A run counts as 16 names, so scattered names are bounded too.

## On disk

0.6.0 reads a hash, a length and that many bytes of `leaders`, and ignores the rest. So the first part has the names that it would have kept, in its encoding, and the two copies follow.

A second file was the other option. But 0.6.0 would rewrite one file and leave the other stale, and the manual has operators delete `leaders` to undo a list.

A call that brings news rewrites the whole file, as before. With a full tail of such heights that is 7 to 9 MB where it was 3 to 5. Calls that come during a write share the next one.

## A file that cannot be read

A start reads it five times within 1.5 s. What then happens depends on who else knows its contents:

| File | If it still cannot be read |
|---|---|
| `leaders`, `formats` | Either copy will do, and the file is written again. With none the start fails, and changes nothing. The service starts the node again. |
| `given-position`, `claims` | The start fails, as before. So it does for `epoch`, `segments` and `roster`, which have two copies and are read once. |
| `entered`, `bulletins`, `skips` | The node goes on, and says so in `file_errors`. Keepers, neighbours and witnesses tell it again, and what they tell is newer, so it replaces the file. |
| `neighbours`, `rates`, `confirmed` | The same, after one read. They only save time. |

Starting without the leaders and merging them later was the other option. Until then the node could not refuse a list that contradicts them.
