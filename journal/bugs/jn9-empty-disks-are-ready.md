# JN9. Under the host's finality, empty disks are ready with no block

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** By reading, and it was a stated limit: after a position of 0, under a clock, or as an island that is the whole sample, lost disks were ready without the chain.

**Cause.** Nothing told a lost disk from that of a founder.

**Fix.** A node that finds the record beside its key never takes the chain for new, whatever its position. It then needs a third of its sample to have the chain, or its whole sample.

**Test.** `keys_that_have_had_blocks_take_no_position_for_that_of_a_new_chain` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** A test network that is wiped and keeps its keys is ready only once all members answer, or its first block has come.

**Still open.** A key without that record still goes by its position: a new one, one in a read-only folder, or a `Transport`'s. `nor_do_keys_in_a_folder_that_keeps_no_record` is expected to fail.
If the whole sample has lost its disks, it is ready with no block. Up to 64 members, no block is then left to wait for.
