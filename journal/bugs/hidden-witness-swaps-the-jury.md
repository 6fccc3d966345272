# One hidden witness swaps the whole jury

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** One witness of four was replaced by a hidden member, or lost its address. The mesh was cut in the middle of the reloads. One side got a 201, and the other said ready and 404. Real processes, 3 runs of 3.

**Cause.** A list with any hidden member is no jury, so one edit moves it between the list and all public members.

**Fix.** None. Leaving hidden witnesses out of the jury cured this, and was undone, since a tester showed worse bugs in it. Hidden receipts filled the quorum, so the smaller jury survived no fault: one lost disk or one later change gave false 404s and two 201s. To need the whole quorum from the public witnesses would make the hidden ones useless.

**Test.** `one_hidden_witness_changes_the_jury_by_one` in `crates/rhizome-lab/tests/control_plane/polls.rs` is expected to fail.

**Cost.** None.

**What stayed open in 0.3.0.** All of it. A list's first hidden member, and its last, count as a change of the whole list ([T15](t15-old-roster-makes-a-minority-enough.md)).

**The cure.** [Epochs](../epochs.md): a list with a hidden member is ignored, which is a change of the wish like any other, and takes a handover. `one_hidden_witness_changes_the_jury_by_one` passes unchanged.
