# X9. One producer of four erases blocks with its old key and its new one

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** After a producer's change of key the hosts leapt, and each key signed 100 skipped heights of its own term. Nodes lost 56 of 120 confirmed blocks, in 3 of 3 runs on real processes. `767bc62` lost all 120.

**Cause.** Unnamed blocks counted towards the window but for those of a third of the roster's producing entries. Here the attacker is one of four at every height, but two of five entries.
The keepers had the same fault among over 127 entries: all seats voted on heights that an unseated key covers, so twenty producers of sixty had a majority with five keys each.

**Fix.** The third is of the most producers that are in office at once, and is taken anew in each run of heights with the same producers.
Where a lot decides, only the keepers of the run and those whose terms end last have a vote. The shares of the places still go by keys: they bound the disk, and push nothing out.

**Test.** `one_producer_of_four_erases_nothing_with_its_old_key_and_its_new_one` in `crates/rhizome-lab/tests/control_plane/terms.rs`,
`a_third_of_the_producers_gain_no_majority_of_the_keepers_by_changing_their_keys` in `crates/rhizome-overlay/tests/roster.rs`, and `audit/positions.py two_keys`.

**Cost.** Fewer unnamed blocks count where terms change often, and none in a run in which only a third of the producers have signed. Hosts must then [name them](x02-unnamed-blocks-compete-for-places.md).

**Still open.** Nothing. Two keys whose terms overlap are two producers there, since the roster does not say who holds a key.
