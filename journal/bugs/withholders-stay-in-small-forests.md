# Withholders stay in the trees of small blocks

**Status:** open. **Found by:** [a test whose block had shrunk to 32 generations](../seeds-of-the-compact-format.md).

**How it showed.** Simulated, `scenarios/attacks/fast-withholders.toml` with turncoats and blocks of 1.4 MB. Their second strike took over 1.25 times an ordinary block's p99 on 10 of 12 seeds, at up to 481 ms for about 200.
With 1.51 MB, in the large forest, it did on 1 of 12. 0.5.0 did on 9 of 12 with 1.3 MB, so the bug is old. But the compact format has moved the largest small block from 1.31 to 1.41 MB.
Withholders with a cover keep the p99 at 340 to 360 ms after 30 such blocks, against 174.

**Cause.** A small forest has several roots to a stripe, and its requests take short cuts. So a node gives no strike to [a parent that brought nothing](turncoat-that-was-starved-keeps-its-stripes.md).
In the one run that was read, another node took a new parent after the first strike, which was a turncoat too. The covers were not traced.

**Fix.** None. With that strike in small forests too, 7 seeds of 12 were still over, and one took 658 ms.

**Test.** `nor_do_they_spoil_a_second_block_in_the_small_forest` in `crates/rhizome-lab/tests/simulator/withholders.rs` is expected to fail.

**Still open.** With a fifth of the relays hostile, such a block takes up to twice as long. It stays far within `on-time`.
