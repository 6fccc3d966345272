# KB1, KB3. Validators of the simplex example fork with old or empty disks

**Status:** partly fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A former founder started from a backup while the others were paused, and executed 35 other blocks. And two validators with empty disks finalised a second chain from view 1, at which their three followers exited.

**Cause.** [The roll call](cl2-wiped-founder-votes-in-an-old-epoch.md) was waived by a file that a backup has too. It compared only epochs, and the engine always started at its epoch's genesis.

**Fix.** Every start has a roll call. A peer counts once this node knows of the view that was final there when first heard. The engine starts from the newest certificate, which the store keeps.

**Test.** `a_former_founder_that_returns_alone_with_an_old_disk_*` and `validators_that_have_all_lost_their_disks_*` in `integrations/simplex/tests/stalls.rs`, and `a_peer_counts_only_once_*` in `src/bin/chain/roll_call.rs` there.

**Cost.** A restarted validator votes only while most nodes run, followers included. Each certificate is synced. A validator that has lost its disk may still vote twice in views that were not yet final.

**Still open.** If all validators lose their disks, the chain no longer forks, but it mostly stalls: they execute none of their followers' blocks. The cause is untraced.
A test of that on real processes passed in 2 of 6 runs, so it can be neither a plain test nor an expected failure.
