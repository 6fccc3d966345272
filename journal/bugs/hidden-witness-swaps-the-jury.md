# One hidden witness swaps the whole jury

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** One witness of four was replaced by a hidden member, or lost its address. The mesh was cut in the middle of the reloads. One side got a 201, and the other said ready and 404. Real processes, 3 runs of 3.

**Cause.** A list with any hidden member was no jury, so one edit moved it between the list and all public members.

**Fix.** Hidden witnesses are left out of the jury, if three public ones remain.

**Test.** `one_hidden_witness_changes_the_jury_by_one` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Under such a list, nodes depend on its public witnesses for readiness, and no longer on all public members. With under three of them, a change still counts as one of a short list ([T15](t15-old-roster-makes-a-minority-enough.md)).
