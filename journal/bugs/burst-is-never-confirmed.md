# Part of a hidden producer's burst of small blocks is never confirmed

**Status:** fixed. **Found by:** a developer, from a tester's lead.

**How it showed.** A hidden producer among 12 simulated nodes at 30 % loss was given 300 blocks of 100 bytes at once. Every node delivered them all. But on one seed of four,
eight calls waited 10 s and ended unconfirmed, and the same bytes were then refused as too old. The lead was a stall on an overloaded machine, seen once. That was not repeated, and may have had another cause.

**Cause.** A poll names 16 blocks, and polls slowed to ten a second however many blocks waited. So each of 128 was asked about only twice in the 1.5 s for which it is kept in the witnesses' windows,
and through a sentry three polls of four are lost. A witness gives no receipt for a block that it has pruned.

**Fix.** The 100 ms are now the time in which all waiting blocks have their turn, down to the shortest interval of 20 ms.

**Test.** `a_hidden_producers_burst_of_small_blocks_is_confirmed_before_it_may_be_pruned` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`, in which 56 of 100 were confirmed in time before. It has no real-process case.

**Cost.** By calculation, a producer with over 64 unconfirmed blocks sends 64 silent witnesses about 20 Mbit/s of polls, and not 4. A block can still be pruned unconfirmed if no quorum is in reach for the 1.5 s.
