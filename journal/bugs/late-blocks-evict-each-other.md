# On a fast chain, one producer's late blocks push each other out of memory

**Status:** fixed. **Found by:** outside review, which saw an honest node wait 19 s for two small blocks. The lab reported nothing.

**How it showed.** Simulated, `scenarios/profiles/many-proposers.toml` among 50 nodes for 300 blocks, with 15 relays that become sinkholes at height 50:
a p99 of 4,851 ms, and 7,182 at worst. Nodes gave up an attempt 30,840 times. The slowest block left memory 430 ms after its header, and was
fetched only once the load had ended. We did not have the reviewer's run, and five seeds with a tenth of `turncoat`s took at most 1,053 ms.

**Cause.** A block of 256 KiB counted as much as one of 8 MiB, so 48 of them, or one second of this chain, filled memory. The producer with the most blocks
then made room. Among twenty that is whoever has three, so a producer whose trees had failed lost its unfinished blocks while the others' stored ones stayed.
Each eviction counted as a failed attempt. That doubles the wait for the next, up to 16 s, and puts the producer behind all others.

**Fix.** In `table/memory.rs`, the stored block that is longest unused goes in place of an unfinished one, while stored ones are a third of memory. That third keeps
duds from pushing out all that a node serves. A block counts as a quarter for each 8 generations. The lab's new limit, `deadline`, reports any such wait.

**Test.** `stored_blocks_make_room_for_unfinished_ones_until_they_take_only_a_third_of_memory`, and `no_small_block_waits_for_seconds_when_many_relays_turn_hostile`.
The run above now has a p99 of 920 ms, and 1,735 at worst.

**Cost.** More small blocks are in memory, within the same bounds of 192 and 160 MiB. Beyond 48, a stored one leaves after 1.5 s without a request, even if it is live.
