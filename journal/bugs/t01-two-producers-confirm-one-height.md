# T1. Two producers both get a 201 at one height

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Under `schedule = "any"` and a partition, two producers each confirmed a block at one height, with no faulty disk or witness. They were hidden behind the same two sentries, or listed `witnesses`. Real processes, 3 runs of 3 each.

**Cause.** Each producer's quorum met only its own.

**Fix.** A block also needs half of [the jury](../../docs/guarantees.md#who-the-witnesses-are), which all producers share, and over half where another producer may sign the height.

**Test.** `two_producers_behind_the_same_two_sentries_*` and `nor_do_two_that_list_different_witnesses_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** Such producers need both of two sentries. One whose list differs from the others' needs half of the public members too. With the default witnesses and three public members or more, nothing changes.
