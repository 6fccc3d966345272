# G3. A change of validators loses confirmed blocks

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers, on real processes.

**How it showed.** Four witnesses handed over to four others, and all were healthy. Once the old ones had left and the producer had lost its disk, confirmed blocks were at no node: those older than the newest 64, those that awaited a verdict, and winners at whose heights the newcomers had delivered a loser.

**Cause.** A handover used the test for "ready" as proof of a copy. That test covers 64 heights, compares no hashes, and passes whatever the node need not wait for.

**Fix.** [A witness stores its whole window by hash](../custody.md#the-estate) before it votes, whatever its client wants.

**Test.** `new_witnesses_store_what_their_judges_have_not_admitted_and_deliver_none_of_it` and `new_witnesses_that_delivered_the_loser_store_the_winner_and_hand_it_on` in `crates/rhizome-lab/tests/control_plane/custody.rs`. The wide roster mixes check that each confirmed block has a holder in office.

**Cost.** See [the design](../custody.md#cost).
