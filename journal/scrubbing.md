# Checking stored blocks without loading the disk

**A relay with a full window now reads 0.9 MB/s, all from the device, where it read 16 to 18.** Those are real nodes, in one run and two. A `HEAD` reads nothing, and a `Range` only the parts that it touches.

## The problem

[B10's fix](bugs/b10-rotten-file-is-never-mended.md) read the whole window every 50 s, which is four times what a node writes. With enough memory it read only the cache, so it could not see the device's damage.
A `HEAD`, or a `Range` of 1 KiB, read and hashed 8 MiB.

## The checks

- A round of 350 ms reads 256 KiB on average. So a window of 35 MB is still checked within a minute, and one of 1 GiB in 25 minutes.
  While a chain of 8 MiB blocks moves, most are pruned before their turn. Whatever is served or gets a receipt is checked then, as before.
- A large block waits until no live one is on its way to the disk. The wait comes off its rest afterwards, so a chain that never pauses does not slow the pass.
- The file is dropped from the cache before and after. `O_DIRECT` would need aligned reads of each chunk, and a second path for file systems that refuse it.
- The one pass after a start keeps its pace, since neighbours may soon prune what a crash has damaged.

## Ranges

| Where the parts' hashes come from | Verdict |
|---|---|
| A second hash of each block as it is written | It puts 2 to 3 ms on every delivery, for the few blocks of which anybody wants a range. Old files would need another path. |
| BLAKE3's own subtrees, kept from the first hash | No second pass, but they would have to travel from a worker through the mesh to the store. |
| **A block's first `Range`, which reads and checks all of it** | Chosen. The hashes of 64 KiB parts stay in memory, at 4 kB for 8 MiB. No file changes. |

A part that fails leads to a read of the whole block, which alone declares a file damaged.

## Other mismatches with what the code uses

Mended: a client looked the node's name up again for each request, the metrics lacked the process's CPU and memory, and the manual named no disk requests. Direct writes now end at the system's page size, which no kernel with larger pages has tested.
Time for which a CPU quota throttled a sync was blamed on the disk. A quota stops the packet thread too, so its late timers now come off the sync, and `cpu.stat` is not needed. That has only a unit test.

| Not mended | Why |
|---|---|
| A socket asks for 4 MiB, whatever `rmem_max` allows. | A larger buffer also lets a starved node fall further behind, and that is unmeasured. The test machine allows just 4 MiB. |
| `malloc_trim` holds the heap's lock, once in ten minutes. | Another thread would hold the same lock. With the node's settings, a test program held it for 3, 8 and 21 ms to return 40, 160 and 640 MB, and for at most 0.3 ms with nothing to return. |
