# Z2 = LD6. A few upgraded nodes confirm and deny blocks beside 0.3.0

**Status:** fixed. **Found by:** the outside tester of the operator's tools, and the outside tester of the leads, on real processes.

**How it showed.** The listed witnesses were upgraded first, of sixteen members. One height got two 201s, or the upgraded nodes denied a block that 0.3.0 had confirmed.

**Cause.** The founding waited for 0.3.0's jury as today's roster gave it, at one height. The rosters that 0.3.0 ran with may have named others.

**Fix.** It waits until every public producer whose term has not ended runs the new release, or all public members but one do. For a hidden producer it waits for the juries of its term.

**Since 0.6.0** that fix and its test are gone: a directory from before epochs always waits for all public members but one. See [upgrades](../upgrades.md#less-to-carry).

**Cost.** An upgrade from 0.3.0 needs the producers. A hidden producer's old list of witnesses is still unknown.
