# SP1. The only copy of a block is marked `.spare`, and deleted

**Status:** fixed, once the witnesses have upgraded. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With `retain_blocks = 4`, a producer was cut off for 3 s while the other passed its window. Its blocks had had a 202, and no other node had seen them. They were marked `.spare`, and deleted once the room was full.

**Cause.** A witness gave the same answer for a block that it had turned down and for a height that it had pruned. The producer told them apart by being out of touch, which takes 5 s, and by inventories, which receipts can overtake. A height that a witness had closed counted as turned down too.

**Fix.** A witness says that it has pruned a height, to a producer whose request shows that it reads this. Only a refusal at an open height makes a block spare.

**Test.** `a_block_whose_height_the_witnesses_have_pruned_during_a_short_cut_is_not_spare` in `crates/rhizome-lab/tests/control_plane/guarding.rs`.

**Cost.** One more hash with a meaning in a receipt, which 0.6.0 is never sent. A witness of 0.6.0 still gives the old answer.
