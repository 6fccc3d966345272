# Blocks on borrowed trees are late if all expected producers relay nothing

**Status:** open. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated, `scenarios/attacks/hub.toml`: five expected producers of 60 nodes relay nothing, and six unexpected ones borrow their trees. The p99 over all, in ms:

| Seed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| `9de79311` | 1,345 | **2,406** | 1,297 | 1,250 |
| With the epochs | 1,476, and **1,523** in Oceania | **1,630** | 1,290 | 1,181 |
| `945eea52` | on time | **2,166** | **1,922** | 1,204 |
| With [the ledger](../ledger.md) | 1,388 | 1,362 | **1,621** | **1,575** |

The test played only the first seed, so it had passed by luck.

**Cause.** Not traced. The trees' roots are the hostile members, so presumably each block needs repair from its start.

**Fix.** Only of one part. Once a root was a suspect, its own offers were raised to the longest way, and every timeout in its forest came late. The ledger keeps such a root's links, which took seed 1 to 1,557 until that was mended.
What is left on seeds 3 and 4 is the first block.

**Test.** `unexpected_producers_are_on_time_*` in `crates/rhizome-lab/tests/attacks.rs` plays up to eight seeds, and is expected to fail. The test beside it holds the first seed to its other promises, and to 1.5 s over all nodes.
