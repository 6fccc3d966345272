# M1. Valid pieces that never decode keep blocks from a node for good

**Status:** fixed. **Found by:** outside review.

**How it showed.** One member, the lab's `flattener`, sent valid rows whose determinant is the group's order. The rank was full, the decode failed,
and the node asked the same member again. Blocks took up to 8 s, or never came.

**Cause.** The rank tracker works modulo a small prime, and the decoder modulo ℓ. After a failed decode nothing kept more such rows out, and their
sender, which answered at once, stayed the best source.

**Fix.** After a failed decode a generation takes only rows of at most 6 bits, and another peer is asked first. It keeps the rows that it has, so one
more piece usually does. A second failure leaves only small rows, which always decode by Hadamard's bound. Refusing long rows on arrival was tried
too. It was no quicker under attack, and it also refused honest rows among 200 nodes.

**Test.** `valid_pieces_that_never_decode_make_no_block_late` and `valid_pieces_that_never_decode_do_not_stop_catch_up` in
`crates/rhizome-lab/tests/attacks.rs`, and `after_a_failed_decode_only_small_rows_count_and_after_a_second_only_those_are_left` in
`crates/rhizome-multicast/src/transfer/tests.rs`. Simulated, both scenarios kept every promise on 20 of 20 seeds. On real processes every block came in 3
of 3 runs of `flattener.toml`, with a p99 of 698, 808 and 2,282 ms, which breaks `on-time`, against 1,213 without the attack. The machine's cores were
full throughout, so the times on real processes say little.

**Cost.** None without an attack. The attack still costs far nodes a repair, and its sender is not scored, since an honest relay passes the same rows
on. Measured, simulated, with blocks of 1.4 MB: a p99 of 411 to 715 ms, 1.48 times that without it on the median seed, and 1.18 times in
`flattener-in-catch-up.toml`.
