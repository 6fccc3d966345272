# Blocks on borrowed trees are late if all expected producers relay nothing

**Status:** fixed. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated, `scenarios/attacks/hub.toml`: five expected producers of 60 nodes relay nothing, and six unexpected ones borrow their trees. The p99 over all, in ms:

| Seed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| `9de79311` | 1,345 | **2,406** | 1,297 | 1,250 |
| With the epochs | 1,476, and **1,523** in Oceania | **1,630** | 1,290 | 1,181 |
| `945eea52` | on time | **2,166** | **1,922** | 1,204 |
| With [the ledger](../ledger.md) | 1,388 | 1,362 | **1,621** | **1,575** |
| `5781cff5` | **1,638** | | | |
| No suspect as a hub | 1,150 | 1,245 | **1,737** | **1,692** |
| Nor a root that would take most stripes | 1,171 | 1,022 | 1,195 | 987 |

The test played only the first seed, so it had passed by luck.

**Cause.** A producer borrowed from the nearest expected one, whatever it knew of it. A node must take every stripe that a root offers it, and a sinkhole offers all 32.
So a producer next to one pushed nearly the whole block into it, and then had to send it again to those who pulled. On seed 1 that was 193 generations, to a hub that had been its suspect for 5.7 s.
On seeds 3 and 4 it was the first block, before any score.

**Fix.** `Trees::is_sinkhole`: a neighbour is no hub if it is a suspect, or if it is no pin and is the parent in 20 stripes or more, beside at least three other neighbours. An honest root with a full set of neighbours gives each about five at most.
A farther hub that lies in the same way does less harm, since the generations then leave by many neighbours. With no hub left, the producer starts its own forest, which took 1,335 and 1,238 for the first block of seeds 3 and 4.
Seeds 5 to 8 now take 953, 1,011, 911 and 995.

Before that, a suspect root's own offers were raised to the longest way, and every timeout in its forest came late. The ledger keeps such a root's links.

**Test.** The two `unexpected_producers_*` in `crates/rhizome-lab/tests/attacks.rs` hold seeds 1 to 8 to every promise. `a_producer_borrows_from_no_suspect_and_from_no_root_that_would_take_most_of_the_block` is in `crates/rhizome-neighbours/src/trees/mod.rs`.

**Cost.** A producer that wrongly suspects the nearest hub borrows from a farther one, or from none.
