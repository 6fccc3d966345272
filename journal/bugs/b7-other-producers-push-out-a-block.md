# B7. Other producers' blocks push out an accepted block

**Status:** fixed. **Found by:** the project's own audits, and shown by the outside tester of leads.

**How it showed.** A producer was cut off and accepted a block. Another confirmed 200. After the heal no node had the first, even by hash.

**Cause.** A producer released a block as soon as it could not be confirmed, as when the witnesses had closed its height. And 32 blocks beyond the window, the watermark passed it in any case.

**Fix.** In both cases the producer now *abandons* the block: it syncs a mark `blocks/HEIGHT-HASH.abandoned`, which keeps the block's file from being removed, and only then releases it. The block is served by hash.

A copy in the 16 places for [stalemates](one-refusal-ends-the-guard.md#the-stall-that-followed) was ruled out by reasoning. The watermark waits for this step, and a copy needs a good read, a block's space and a free place. A full disk could then never prune, and one partition can leave a whole window of such blocks.
A block that rivals leave no quorum is not kept. Under `"any"` that is routine, and such blocks would crowd out the others.

**Test.** `a_block_whose_height_the_majority_has_closed_is_still_served_by_hash` and the next in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`, and `crates/rhizome-store/src/tests/abandoned.rs`.

**Cost.** A producer's disk may hold two more windows, which `config check` states.

## When the room is full

At first the lowest abandoned blocks gave way beyond a window's bytes, or 4,096 blocks. A tester lost 16 accepted blocks so, by two restarts with a lower `retain_blocks` (KC8).
The [stalemates](one-refusal-ends-the-guard.md#the-stall-that-followed) had the opposite fault: 16 of them stopped a producer until its operator moved files (B49).

A producer cannot keep every block, bound its disk and accept new ones for ever. So one mark now serves both, and it says whether the block is *spare*: most witnesses have stored it,
or too many have turned it down while the producer was in touch and the height open. Only those give way. They are the routine cases, such as a proposal that consensus has dropped.

Any other block may be the only copy, and stays. Once those fill `retain_blocks` + 32 blocks of the largest size, or number 16,384, the producer accepts no new block and names the way out.
It needs no restart after that. To let them expire was ruled out, since that is the same loss, later.

`crates/rhizome-store/src/tests/abandoned.rs` tests the room, and `a_producer_whose_abandoned_blocks_fill_their_room_*` in `crates/rhizome-node/src/runtime/writer.rs` the refusal.
