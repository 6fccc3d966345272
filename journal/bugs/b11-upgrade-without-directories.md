# B11. What an upgrade cannot carry over

**Status:** partly fixed. **Found by:** the project.

**How it showed.** Other nodes could not fetch the blocks in a directory of 0.1.0. A confirmed block may be forgotten if most nodes upgrade with empty directories, and a roll-back needs empty ones.

**Cause** of the first. No node takes the headers or manifests of 0.1.0 any more.

**Fix.** A holder signs such a block anew when it is asked by hash, with a key that it draws at each start. The asker checks the bytes against the hash that it asked for, and hands them over without a delivery, as it does for a former producer's block.

**Test.** `blocks_of_formats_1_to_4_are_served_by_hash_to_a_node_with_an_empty_disk` in `crates/rhizome-node/tests/formats.rs`.

**Cost.** The reading thread commits to the block at each such load. Its proof does not name its producer.

**What is left.**

- *Empty directories.* A quorum with empty disks that cannot reach the holders sees just what the founders of a network see. It must either begin, and forget the block, or no network could ever begin.
  Only an input from outside tells the two apart, and a closed `genesis` line is that input. If every holder's directory is gone, the bytes exist nowhere.
- *A roll-back.* An earlier release would ignore the records and files by which this one has promised not to sign or vouch at some heights. It could then break those promises, and it cannot be changed any more.
  So the directory must shut it out. An empty directory at least counts as a lost disk, which the witnesses allow for.

**A record beside the key** cures the empty directories where it can be written. At its first block a node notes in `KEY.used` that its key has had one. With an empty disk, it then takes part in a founding only once all the witnesses have answered, as in a refounding, and so copies from any that has kept its disk.
A confirmed block's holders are a quorum, so the keys without a record can never begin the chain alone. [The options](../used-keys.md) has the rest.

**Tests.** `a_quorum_that_starts_without_its_directories_forgets_no_confirmed_block` in `crates/rhizome-lab/tests/control_plane/foundings.rs`, and `crates/rhizome/tests/processes/used_keys.rs`.

**Cost.** Two syncs before a key's first delivery. To begin a network again with the same name and keys, all its witnesses must run, or the records must be deleted.

**Still open** where the key's folder is read-only, as under the manual's unit and in its container, or is lost with the disk. Only the closed `genesis` line helps there. `nor_does_one_that_cannot_write_beside_its_keys` in `foundings.rs` is expected to fail.

**Also open without epochs,** where under two members are public. A tester of this fix showed a false 404 and a second 201 there on real processes, after three of four had lost their directories and kept their records.
The record holds back only the taking of office, and such a network has no office and no `genesis` line: an empty disk vouches at once. No cure was tried, for lack of time. The producer's recall and the polls of its pins would both have to wait for every witness while all that answer are empty.
`nor_does_one_without_epochs` in `foundings.rs` is expected to fail.
