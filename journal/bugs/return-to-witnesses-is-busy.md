# A fast chain that returns to witnesses can be `busy` for a minute

**Status:** open. **Found by:** a tester who changed the finality of real nodes under load.

**How it showed.** Real nodes on a loaded machine, with the default window and no faults, went [back to witnesses](../../docs/host-finality.md#back-to-witnesses) as the manual says.
The witnesses were in office within 3 s, but each `PUT` got 503 `busy` for much longer. No block or height was lost. Each row is one run.

| Kept blocks that a producer had signed under the host's finality | Time without a 201 |
|--:|--:|
| About 930, at each of two | 10 s |
| 1,052 | 12 s |
| 2,074 | 12 s |
| 5,291 | 61 s |

With `retain_blocks = 4096`, which held all the blocks, the first 201 came within seconds.

**Cause.** Nothing releases a block that is signed under the host's finality. After the return its producer guards each one that it still keeps, young ones below the window too, and signs nothing that would push one out.
In the longest run it abandoned all 5,291, nearly all because later blocks had filled the window. An abandoned block holds its producer back until it is set aside, which probably bounds the pace of 90 to 170 a second.

**Fix.** None. Releasing a block with its 202 should do, since that answer promises no copy. The mark would have to outlast a restart, and leave the blocks from before the host's finality guarded.

**Test.** None. `a_network_gets_witnesses_by_a_refounding_whether_or_not_it_has_had_some` has five blocks.

**Still open.** Keep putting the block, which gets its 201 in the end.
