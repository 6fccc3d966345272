# CO7. A liar has confirmed blocks answered with 409

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** One honest witness was paused during a handover, and a liar said that it had closed heights 1 to 20. Each of those confirmed blocks then got 409.

**Cause.** Past heights in doubt are closed after a second, and a closed height refused every block.

**Fix.** That of [Z10](z10-confirmed-block-refused-after-a-refounding.md): the producer remembers its confirmations. The heights are still closed.

**Test.** Z10's.

**Cost.** None.
