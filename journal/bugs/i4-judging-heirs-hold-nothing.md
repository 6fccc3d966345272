# I4. New witnesses take office without the blocks that await their verdicts

**Status:** fixed. **Found by:** the outside tester of the clients, on real processes.

**How it showed.** Six newcomers had judges with no verdict on older blocks. The handover ended within a second while they held nothing, and one lost disk then lost those blocks.

**Cause.** That of [G3](g3-handover-leaves-blocks-behind.md): a waiting header counted as a copy.

**Fix.** They inherit such blocks: they store and serve them, and deliver none until the judge admits it.

**Test.** `new_witnesses_store_what_their_judges_have_not_admitted_and_deliver_none_of_it` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** See [the design](../custody.md#cost).
