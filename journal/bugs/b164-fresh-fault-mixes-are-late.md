# B164. A few fresh fault mixes have late blocks

**Status:** open. **Found by:** the project's fault mixes.

**How it shows.** Simulated, on the sixth edition's seeds 8800001 to 8800150. No block is lost, and no answer is wrong.

| Build | `on-time` breaks on | `ready` breaks on |
|---|---|---|
| `becc1b65` | 31 (5,645 ms, and `recovers` too), 74 (5,013), 130 (2,124), 143 (1,596) | 56, 60, 77 |
| 0.4.0 | 31 (5,642 ms, and `recovers` too), 74 (5,104), 32 (45,225 at one node) | 56, 60 |

**Cause.** None was traced. In seed 31 one of two producers is down, as in [E1](e01-relays-stall-without-keepers.md). Each run that breaks `ready` has a hostile member, and looks like [E2](e02-hostile-blocks-keep-a-node-unready.md).

**Fix.** None.

**Test.** `fresh_mixes_of_the_sixth_edition_are_on_time` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail.
