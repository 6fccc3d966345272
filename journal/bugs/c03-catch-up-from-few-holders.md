# C3 = P6. With few holders, catch-up takes far over 60 s

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Eight empty nodes beside one holder had 20 of 64 blocks after 60 s, at 200 Mbit/s and 30 % loss. The holder sent each block about six times.

**Cause.** Each node pulled a whole copy of eight blocks at once, from holders alone, beginning at the same generation. A producer that was the only holder sent its blocks live again in whatever order they were asked for.

**Fix.** Nodes that lack the same block exchange it. Each begins at a generation of its own, and prefers the others to a scarce holder. A holder sends first copies before second ones.
All missed blocks share one window of pulls for each sender, so they finish in order. Only a producer's newest eight blocks are sent live again.

One copy of 64 blocks of 8 MiB is 4.3 Gbit. With headers, 30 % loss and redundancy it is about 7.7 Gbit, or 39 s at 200 Mbit/s. So a sole holder can send one copy and a half in 60 s. Each copy of the live blocks that it relays meanwhile takes another 18 s.

**Test.** `nodes_that_return_together_catch_up_from_each_other` in `crates/rhizome-lab/tests/simulator/finishing.rs`. Simulated, seed 1: eight empty nodes beside one holder take 50.6 s, where they lacked 45 blocks after 60 s. Five beside five, under load, take 56.2 s, where they lacked 8. 
Twenty-one beside two holders, at 300 Mbit/s and 20 % loss, took 27.9 s with an earlier form of the fix, where they lacked 27.

**Cost.** Simulated, one returning node took 40.4 s against 40.2 s. Where the only holder is the producer, catch-up is slower than before: on real processes eight empty nodes took 48 s for 64 blocks of 1 MiB at 40 Mbit/s and 20 % loss, against 23 and 25 s, in two runs each.

**Still open.** On real processes the 60 s were not met at 200 Mbit/s and 30 % loss. `lifeboat` in `audit/run.py` took 62 s on a machine that was half busy, and 91 and 92 s on one that was overloaded. Before, it had 46 of 64 blocks after 170 s.
`stragglers` took 73 s on the overloaded machine. A later run of `lifeboat` took 58.8 s. Neither has been run on an idle machine. A request by hash meanwhile took up to 3.7 s. Restart few empty nodes at a time.
The simulator keeps the 60 s, so only those two programmes show this, and no test is expected to fail.
