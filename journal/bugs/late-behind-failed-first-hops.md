# A block is late if many of its producer's first hops fail

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: among 3,000 nodes, the block after the four busiest first hops of a producer in Sydney died took 1.1 to 1.8 s. Among 100 it took
under 1 s. `on-time` also broke with five hostile first hops, with a third of the diallers hostile, behind a polluting sentry (1,510 ms), and at followers of
followers (1,536 ms).

**Cause.** The reserve makes up for at most a third of the block (rule P8), and the rest is requested again after a timeout. Each further hop adds its delay.
The case in Sydney was not traced.

**Fix.** None. We tried giving stand-ins (P8) to first hops whose generations are stuck, and not only to silent ones, once they have over a quarter of the stripes. With eight sinkholes beside the producer,
the p99 of eight simulated seeds was 1,511 to 1,935 ms, against 1,524 to 1,907 without. By reading, the stand-ins' own parents are the sinkholes too, so the copies still go on by pulls.

**Test.** `a_producer_with_many_hostile_first_hops_is_on_time` in `crates/rhizome-lab/tests/simulator/limits.rs`. The other cases have no test.

**Cost.** None.

**Still open.** Such a block takes up to 1.8 s, and is not lost. [Pins](../pins.md) give a producer neighbours that it trusts. That
test is expected to fail.
