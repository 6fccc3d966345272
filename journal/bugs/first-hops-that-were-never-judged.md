# A producer ringed by sinkholes could wait for ever to judge them

**Status:** fixed, and never released. **Found by:** `roots_that_claim_what_the_producer_has_not_sent_*`, on a build with [the ledger](../ledger.md).

**How it showed.** With seven sinkholes among the producer's twelve neighbours, two blocks took 3.7 and 2.4 s on some seeds. Before the ledger that seed took 2.3 and 1.5 (simulated).

**Cause.** A first hop was judged once its copies had had a limit of two or four usual waits. One copy that seemed passed on made a sinkhole the only first hop that relays.
The wait of its other copies grew with the clock, so the limit receded. And the seventh sinkhole, for which there was no room among the suspects, cost no more than an untried honest neighbour.

We guessed wrong twice. Removing a new rule of the trees cured the failing seed, and another seed showed the same. Judging without a fellow that relays closed a real gap, and did not cure it.

**Fix.** The limit for a verdict is at most half of the deadline, beside measured delays. Untried neighbours cost nothing extra while more are in debt than may be suspects.

**Test.** The same one, which now also plays seed 2, and `an_untried_neighbour_costs_less_*` in `ledger.rs`. That seed now takes 2.0 and 1.0 s.

**Cost.** An honest first hop gets a strike if most of its generations take over 625 ms, and are seen elsewhere only after second copies.
