# NC4. `status` stays degraded at a sound node

**Status:** open. **Found by:** testers of the operator's tools and of the witnesses, on real processes.

**How it showed.** Each of these holds up a recipe that waits until `status` is healthy. Blocks were confirmed meanwhile.

| After | `status` says | For |
|---|---|---|
| A refounding among five that keeps a dead producer's entry | that the node links to too few members | as long as the entry stays |
| `reload --disown`, at a newcomer | that its roster may be out of date | 60 s |
| A kill during a witness's copy, on an idle chain | that the last blocks were late | 180 s in the one run |
| Nothing, on a busy machine | that a neighbour is distrusted | 50 to 60 s, twice |

**Cause.** The first counts entries that will never run. The second takes neighbours' disowned blocks for a sign of a newer roster. The others were not traced.

**Fix.** None was tried. [The manual](../../docs/operating.md#a-third-of-the-stake-is-gone) says what to wait for in the first case.

**Test.** `a_refounding_that_keeps_a_lost_producers_entry_leaves_no_link_missing` in `crates/rhizome/tests/processes/epochs.rs` shows the first, and is expected to fail.
So is `such_a_node_does_not_doubt_the_roster_that_all_have` in `disowning.rs` there, for the second. The last two cannot have one until they are traced.
