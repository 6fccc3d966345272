# A flattener, or three liars, add over a quarter to the p99

**Status:** open. **Found by:** a developer, who played [the attackers on fresh seeds](../hostile-peers.md#the-attackers-that-spend-on-fresh-seeds).

**How it showed.** An attack should leave the p99 within 1.25 times that of the same run with observers. Simulated, on the median of 20 seeds, it was 1.47 times beside a `flattener` and 1.37 times beside three `chaos` nodes.
Of the 20 seeds, 15 and 18 were over 1.25. The highest p99 was 1,036 ms, so `on-time` held.

**Cause.** By reading, [a flattener's rows](m01-valid-pieces-never-decode.md) show only when a decode fails. Honest relays pass them on, so nobody is blamed, and each block pays for a repair.
The cost of `chaos` was not traced. A fifth of that scenario's nodes are hostile.

**Fix.** The compact format, which producers now use, has no room for a flattener's rows. For dense blocks there is none. Refusing long rows on arrival was no quicker, and refused honest rows too.

**Test.** `a_flattener_adds_at_most_a_quarter_to_the_p99_of_dense_blocks` and `three_liars_add_at_most_a_quarter_to_the_p99` in `crates/rhizome-lab/tests/attacks.rs` are expected to fail. On seed 1, with three blocks, the p99 rises from 370 to 642 ms and from 386 to 570 ms.

**Cost.** None.

**Still open.** Both attacks cost about 200 ms.
