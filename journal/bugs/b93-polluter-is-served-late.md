# B93. A node served a polluter for 27 ms too long

**Status:** open. **Found by:** the project, in [a run of 1,499 real nodes](../three-thousand.md) of 0.3.0.

**How it showed.** `cut-off` gives a node 100 ms to stop sending pieces to a polluter. In one run of three, on machines whose hosts took up to 41 % of their time, that was missed by 27 ms.
The 32 ms of mix 9300039 were [the checker's own error](k12-lab-raises-false-alarms.md).

**Cause.** Untraced. A stall of the machine would explain it.

**Fix.** None was tried.

**Test.** None, since it did not repeat in simulation: `cut-off` held in all of 36 simulated runs of seven nodes beside a polluter, in which the relays, or all nodes, shared 0.02 to 1 core.

**Cost.** None.

**At full size.** [Five of eight runs](../full-size-release.md#the-runs) of 2,965 real nodes showed it, at up to four nodes each: by 2 to 82 ms in 0.6.0, and 15 to 138 in 0.5.0. The five nodes that we looked up were on machines whose hosts took 1 to 44 %, so a slow relay is not the whole cause.
