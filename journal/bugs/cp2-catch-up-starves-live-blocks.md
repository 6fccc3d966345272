# CP2. At a node that is short of CPU, live blocks wait behind catch-up

**Status:** open. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A member shared its core with about 20 busy loops, got 8 MiB every 2 s at 10 % loss, and lost its disk. Its median live block then took 8 to 18 s. With its disk kept, that was 1.0 to 1.4 s.

**Cause.** The next missed block is pulled once the last one's pieces have arrived, verified or not. So pieces pile up, 19,000 in one run, and live blocks get only an equal turn among them.

**Fix.** None is in the product. The tester's trial pulled no missed block while 1,024 pieces waited, and verified more in each job. Live blocks then took 1.2 s in two real runs. It was not run against the project's tests or hostile peers.

**Test.** `a_node_that_is_short_of_cpu_gets_live_blocks_on_time_while_it_catches_up` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. Simulated on 0.08 cores, the p99 is 3.9 to 4.6 s on three seeds. With the disk kept it is 1.4 s, and no promise breaks.
