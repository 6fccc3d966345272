# Large blocks on fast lines

**Among 40 simulated nodes of four cores at 10 Gbit/s, 32 MiB takes 424 to 451 ms at p99, and 128 MiB 1,289 to 1,406. The aims of 420 and 1,000 are missed.** The busiest relays' packet threads are the bottleneck.

## Carrying them

A block may name 64 parity generations for each 8 MiB. The header's byte counts in steps of eight beyond 64, so stored headers mean what they did. More parity alone gained nothing: 625 ms for 32 MiB, against 633.

## What each step gained

Simulated, by `rhizome sim scenarios/profiles/ten-gigabit.toml --hollow --cities FILE` on a measured map, for the seeds 1 to 3. A cell has the p99 in ms. Each step adds to the one before.

| | 32 MiB | 128 MiB | Received, at 32 MiB |
|---|---|---|---|
| Physical limit | 161; 161; 156 | 246; 246; 241 | |
| Two cores | 625; 623; 632 | 2,000; 1,977; 1,968 | 1.32 |
| 1. Four cores | 449; 474; 471 | 1,418; 1,387; 1,418 | 1.25 |
| 2. Shared passes | 424; 451; 443 | 1,328; 1,330; 1,317 | 1.25 |
| 3. Commitments by the rate | 424; 451; 443 | 1,289; 1,294; 1,406 | 1.25 |
| Dropped: trains up to 10 Gbit/s | 419; 479; 461 | 1,339; 1,390; 1,316 | 1.31 |
| Dropped: a cheaper model of the packet thread, after step 2 | 395; 395; 395 | 1,096; 1,091; 1,086 | 1.25 |

1. **Four cores.** This changes the model, and not the node. Real nodes had [the spare cores](cores.md), and simulated ones did not. A scenario now asks for them with `spare_cores`, so every other run stays what it was. Six workers did no better than three.
2. **Shared passes.** Making the parity, restoring and hashing each took one worker, and the last two come after the last piece. Above 8 MiB each is now six jobs: ranges of every generation's bytes for the code, and subtrees for BLAKE3.
   Among three real nodes on eight busy cores, 128 MiB took 1,272 to 2,163 ms with it and 1,504 to 2,426 without, six blocks each in turns. The medians are 1,490 and 1,600, which the noise could explain.
3. **Commitments by the rate.** At most 64 were begun in 5 ms, which is 4.7 Gbit/s. That number and their lead now count again for each further 2.5 Gbit/s. The gain is within the noise, since the producer sends at about 3.2.

## What we dropped

**Trains up to 10 Gbit/s**, each as long in time as one at 2.4. We had taken `FASTEST` for a hidden cap, and it protects the receivers. Padding costs them far less than pieces, so such a train vouches for a rate that they cannot take.
The simulated producer then sends at 4.5 Gbit/s, the block queues at the relays in its place, and timeouts bring second copies. In a real chain, in turns, one relay carried 206 and 174 MB/s with it, and 217 and 217 without.
Its socket dropped 31,000 and 16,000 datagrams with it, and none without. Blocks still raise the rate beyond the cap: a real producer reached 5.2 Gbit/s.

**A cheaper model.** A real chain's packet thread takes 2.7 µs for a datagram in and 2.0 for one out, about 0.73 of what the simulator charges. That would meet the first aim. But a chain has one parent and no loss.
Five real nodes at 5 % loss, on eight cores, took about 750 ms of that thread for each block of 128 MiB, with 124,000 datagrams in and 93,000 out. The present costs come to the same, so they stay.
A seventh of that time went on passes over all generations, mostly for feedback. The simulator does not charge for those, and a node with twelve neighbours makes more.

**Hashing and restoring as pieces come** was not built. It needs a code for each 8 MiB, which changes every count of what a node lacks. By the simulator's costs, after step 2 both take 12 ms of a block of 32 MiB on three workers, and 48 of one of 128.

## What is left

The busiest relay receives 1.3 times the block and sends twice the block. At 128 MiB the simulator's costs make that 1.05 s of its packet thread, of which 0.6 s are mixing, sealing and sending. So the second aim needs those on a thread of their own.
Trees that price a relay's load by the block's size would help too, since the median relay sends only 1.3 to 1.5 times the block. Neither was tried.
