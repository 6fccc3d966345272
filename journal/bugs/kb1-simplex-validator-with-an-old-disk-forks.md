# KB1, KB3. Validators of the simplex example fork with old or empty disks

**Status:** what is left is [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** a tester of the clients, on real processes.

**How it showed.** A former founder started from a backup while the others were paused, and executed 35 other blocks. And two validators with empty disks finalised a second chain from view 1, at which their three followers exited.

**Cause.** [The roll call](cl2-wiped-founder-votes-in-an-old-epoch.md) was waived by a file that a backup has too. It compared only epochs, and the engine always started at its epoch's genesis.

**Fix.** Every start has a roll call. A peer counts once this node knows of the view that was final there when first heard. The engine starts from the newest certificate, which the store keeps.

**Test.** `a_former_founder_that_returns_alone_with_an_old_disk_*` and `validators_that_have_all_lost_their_disks_*` in `integrations/simplex/tests/stalls.rs`, and `a_peer_counts_only_once_*` in `src/bin/chain/roll_call.rs` there.

**Cost.** A restarted validator votes only while most nodes run, followers included. Each certificate is synced. A validator that has lost its disk may still vote twice in views that were not yet final.

**The stall that remains.** If all validators lose their disks at once, the chain mostly stalls. That was traced on real processes, with two validators and three followers, and has two causes.

| The validators are killed | Runs | What happened |
|---|--:|---|
| In full flow | 5 of 6 stalled | The followers had a certificate, and none had its block or one of that block's ancestors. All five nodes went on asking for that one hash. |
| After the followers have caught up | 6 of 6 looked stalled for 25 s | The validators were fetching, newest first, at 2 s a block. [A member takes a block from a follower only after that long](u10-sync-from-genesis.md). They execute none until they have all. |

No fix is possible for the first. A final block is stored by the validators that voted for it, and all of those disks are gone. Any chain that went on would contradict the certificate, so there is no expected failure either.
The second ends by itself: `validators_that_have_all_lost_their_disks_go_on_*` passed 12 of 12 runs.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure for the first cause. Votes that wait for a follower's copy would only move the limit, and let followers stop the chain.
