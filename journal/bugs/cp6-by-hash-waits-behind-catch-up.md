# CP6. At a node that is short of CPU, a fetch by hash waits behind catch-up

**Status:** open. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A wiped member beside 8 to 13 busy loops was asked for blocks of 8 MiB. Of twelve fetches, three got 503 after 5 s, and three more took over 3 s. During each that failed, the node used at least five times the CPU that its block needs.

**Cause.** It is probably that of [CP2](cp2-catch-up-starves-live-blocks.md). The queue of pieces was not observed here.

**Fix.** None is in the product. With the trial for CP2, fetches took 0.7 to 1.5 s in two real runs.

**Test.** There is none. CP2's test fetches nothing by hash.
