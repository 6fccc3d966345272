# E2. A hostile producer's block that most neighbours hold keeps a node unready

**Status:** open. **Found by:** the sixth edition of the fault mixes.

**How it showed.** Simulated. Beside a `framer`, `pecker` or `spammer` and with no fault, a node was unready for about 0.1 s at a time, as in mixes 126 and 2414. In mix 2069 a `framer`'s
blocks decoded at three honest nodes and never at a fourth, which was still "catching up" 60 s after the last fault.

**Cause.** `Fetcher::has_caught_up` counts a block that most neighbours offer, however often it has failed and whatever the polls say. Why the fetches fail was not traced.

**Fix.** None.

**Test.** `a_hostile_block_that_is_slow_to_come_leaves_a_node_ready` and `a_hostile_block_that_never_decodes_keeps_no_node_unready` in
`crates/rhizome-lab/tests/simulator/readiness.rs` are expected to fail.

**Cost.** None.

**Still open.** All of it. Honest blocks still arrive. Retire the producer.
