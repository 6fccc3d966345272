# SL4. The checker blames a node for a stall on its path

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** When only the devnet's shaper stopped for 600 ms, `cut-off` broke in 3 of 6 runs, although the nodes had reacted in time.

**Cause.** The promise counts from the bad piece's arrival. The checker counts from its making, plus the polluter's smoothed round trip, which a brief stall hardly moves.

**Fix.** None was tried. The checker could go by packet numbers: whether the node sent pieces 100 ms after it had acknowledged the bad one.

**Test.** `the_checker_blames_no_node_for_a_stall_on_its_path` in `crates/rhizome-lab/tests/simulator/slow_hosts.rs` is expected to fail.
