# B9. Deliveries are lost if both copies of the log lose them

**Status:** what is left is [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** the project.

**How it showed.** If both copies lacked a record, cursors were void and its height was delivered again. The manual's cure for a bad last sector had the same effect, after damage to only one copy.

**Cause.** The mirror was synced after clients had been told.

**Fix.** [Both copies have every record](b57-bad-sector-needs-an-operator.md) that a client has seen, so one bad copy needs no cure and loses nothing.

**What is left.** A record that is damaged in both copies. No node but this one knows in which order it delivered its blocks, so none can give the record back. A third copy would only move the limit.
The block's file cannot stand in either: it is synced before its record, so it also exists if the block was never delivered. The node must then risk either a repeat or an omission.
It repeats, and refuses every earlier cursor, so that no client goes on unawares.

**Test.** `a_record_lost_from_both_copies_voids_all_cursors_and_spares_the_other_records` in `crates/rhizome-store/src/tests/damage.rs` checks that. `a_delivery_outlasts_damage_to_both_copies_of_its_record` beside it is expected to fail.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. A checksum across records would mend one bad sector in both copies, and like a third copy only move the limit.
