# CP4. A wiped follower that is short of CPU gives up blocks of a fast chain

**Status:** open. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** Beside 16 to 24 busy loops, a wiped follower reported 6 to 19 of the newest 64 blocks as gaps. Live blocks alone took about four fifths of its 0.05 to 0.06 cores, so some gaps may be forced.

**Cause.** In part it is [CP2](cp2-catch-up-starves-live-blocks.md): 5,700 pieces waited to be verified. From reading, missed blocks also give way to urgent live ones, and there always is one.

**Fix.** None is known. The trial for CP2 left 0, 29 and 30 gaps. A block that is about to be pruned could stop giving way.

**Test.** There is none. On one seed of a like load, a simulated follower broke no promise on 0.06 and 0.08 cores. On 0.02 and 0.03 it could not keep up even before it was wiped.
