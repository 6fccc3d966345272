# C3 = P6. With few holders, catch-up takes far over 60 s

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Eight empty nodes beside one holder had 20 of 64 blocks after 60 s, at 200 Mbit/s and 30 % loss. The holder sent each block about six times.

**Cause.** Each node pulled a whole copy of eight blocks at once, from holders alone, beginning at the same generation. A producer that was the only holder sent its blocks live again in whatever order they were asked for.
After a first fix, all still asked the holder for the same block at once, so it had only second copies to send, and sent each block twice.

**Fix.** Nodes that lack the same block exchange it. They divide its generations, and each takes its own parts of all open blocks from the holders before any other part. A holder sends first copies before second ones.
All missed blocks share one window of pulls for each sender, so they finish in order. Only a producer's newest eight blocks are sent live again.

One copy of 64 blocks of 8 MiB is 4.3 Gbit. With headers, 30 % loss and redundancy it is about 7.7 Gbit, or 39 s at 200 Mbit/s. So a sole holder can send one copy and a half in 60 s. Each copy of the live blocks that it relays meanwhile takes another 18 s.

**Test.** `eight_empty_nodes_catch_up_within_a_minute_from_the_producer_alone` in `crates/rhizome-lab/tests/control_plane/returning.rs` takes 48 s, and lacked 168 blocks after 60 s without the parts.
Also `nodes_that_return_together_catch_up_from_each_other` in `crates/rhizome-lab/tests/simulator/finishing.rs`, and `audit/positions.py sole_holder`.

| Simulated, seed 1 | Without parts | With |
|---|--:|--:|
| Eight empty nodes beside the producer, 8 MiB, 200 Mbit/s, 30 % loss | 50.6 s | 39.4 s |
| The same with 1 MiB, 40 Mbit/s, 20 % loss | 47.9 s | 32.8 s |
| Five beside five, under load | 56.3 s | 52.3 s |
| 22 beside one holder, 32 blocks of 1 MiB, 40 Mbit/s | 22.9 s | 20.8 s |

The first two rows are of a form that divided a block only while at most half of its peers held it.

**Cost.** Shared blocks finish less strictly in order. A neighbour that falsely says that it lacks them can delay the first by the node's parts of the others. Not measured.
`sole_holder` took 37 s on real processes, and 58 s without the parts, in one run each on an overloaded machine.
With the producer as the only holder, `767bc62` took 23 and 25 s on real processes for the second row, by sending every block live again in any order.

**Still open.** On real processes the 60 s have not been shown at 200 Mbit/s and 30 % loss. Before the parts, `lifeboat` in `audit/run.py` took 59 to 92 s and `stragglers` 73 s, on busy machines.
Neither has been run since. A request by hash meanwhile took up to 3.7 s. The simulator keeps the 60 s for a sole holder only while the chain stands still.
If it also produces at the target load, it needs 57 of the 60 s to send one copy of everything. Simulated, with blocks and lines scaled down from 208 Mbit/s, the eight nodes then lack 80 of their 512 blocks after 60 s.
`so_they_do_while_the_chain_goes_on` in `returning.rs` is expected to fail.
