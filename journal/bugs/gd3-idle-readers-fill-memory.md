# GD3. Idle readers of a topic fill the node's memory

**Status:** fixed. **Found by:** the outside tester of the guards.

**How it showed.** 500 readers that read nothing took a node past 1,100 MiB in under a minute.

**Cause.** Each reader had a backlog of 16 MiB, and nothing bounded the sum.

**Fix.** The backlogs share 128 MiB, and the longest are cut first. Readers need [the token](b64-any-user-reads-messages.md) too. The same case, with the token, now peaks at 119 MiB (real, one run).

**Test.** `idle_readers_share_one_budget_and_cost_a_quick_one_nothing` in `crates/rhizome-transport/src/votes.rs`.

**Cost.** If over eight readers stall, they get `missed` before they are 16 MiB behind.
