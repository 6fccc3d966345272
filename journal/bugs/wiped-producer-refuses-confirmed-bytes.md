# A producer that has no record of a 201 answers confirmed bytes with 409

**Status:** open. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A block gets its 201, and its producer then gets an empty disk or an old one. The same bytes are put again while the block is in the window, and get a final 409.
A client that has missed the 201 then takes a confirmed block for refused. The witnesses keep the block. There are three ways:

1. A refounding has come between. The answer is `too_old`.
2. A liar has named another block at that height during a handover. The answer is `too_old`.
3. Another producer has signed a rival, and the new disk has got that one's header first. The answer is `conflict`, at once.

The first two need no lost disk if the node never gave the 201 itself: the block was confirmed in the background after a 503, or the bytes are put at another producer. A real rival can then take the liar's part.

**Cause.** Only the producer's own log remembers that a block was confirmed. Without that record, in 1 and 2 the witnesses say that the height is closed, which means only that they cannot tell, and `Confirmation::result` takes that for a refusal.
In 3 the transport's `accept` answers from the listed header, and asks no witness.

**Fix.** None has been tried. A witness could say that it stores this very block at a closed height, and the answer would then be 503 or 200. For 3, a conflict would have to wait for the witnesses' names.
The log could also record what is confirmed in the background.

**Test.** The three tests of `crates/rhizome-lab/tests/control_plane/repeated_puts.rs` are expected to fail. The mixes count all these as `ForgottenRefused`.
