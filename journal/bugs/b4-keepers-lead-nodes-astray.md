# B4. Over a third of the producers, or whoever adds the last key, can lead nodes astray

**Status:** partly fixed. **Found by:** the project, as [the cost of an earlier fix](c05-one-producer-erases-nodes.md).

**How it showed.** By reading. Such keepers name far heights and sign blocks there, and nodes without a position prune the chain. Among over 127 producers, the owner of the last key could try keys until the lot gave its side most seats.

**Cause.** The lot's seed came from the keys alone.

**Fix.** The seed has the salts too, which `rhizome roster admit` draws after a key is chosen.

**Test.** `whoever_chooses_the_last_key_cannot_know_the_lot_*` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** A salted roster with over 127 producers gets other keepers.

**Still open.** Two or more producers with over a third of the producers' stake can still do it. That is beyond the share of hostile producers that the promises allow.
A node without a host has only their word. A higher threshold would let as many fewer [stop it](e01-relays-stall-without-keepers.md) by merely being down.

`two_producers_of_five_cannot_erase_a_relay_either` in `crates/rhizome-lab/tests/control_plane/hostless.rs` is expected to fail.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure wherever most witnesses have a position. Two producers of five can be 2 members of 3,000, far within the witnesses' third.
A node without a host already reads which heights the witnesses hold. Let it go on admitting blocks on the keepers' word, but prune only for blocks that over a third of the witnesses hold at heights which their own hosts have named.
It must remember on disk that most witnesses have had a position, so that silence does not bring the keepers' rule back. Where few have one, as in the test, the assumption stays. Untried.
