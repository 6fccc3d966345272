# A producer that has no record of a 201 answers confirmed bytes with 409

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A block gets its 201, and its producer then gets an empty disk or an old one. The same bytes are put again while the block is in the window, and get a final 409.
A client that has missed the 201 then takes a confirmed block for refused. The witnesses keep the block. There are three ways:

1. A refounding has come between. The answer is `too_old`.
2. A liar has named another block at that height during a handover. The answer is `too_old`.
3. Another producer has signed a rival, and the new disk has got that one's header first. The answer is `conflict`, at once.

The first two need no lost disk if the node never gave the 201 itself: the block was confirmed in the background after a 503, or the bytes are put at another producer. A real rival can then take the liar's part.

**Cause.** Only the producer's own log remembers that a block was confirmed. Without that record, in 1 and 2 the witnesses say that the height is closed, which means only that they cannot tell, and `Confirmation::result` takes that for a refusal.
In 3 the transport's `accept` answers from the listed header, and asks no witness.

**Fix.** The log records what is confirmed in the background. For 3, a producer that may have signed the height before its start asks the witnesses for receipts of these bytes, and answers as they do.

For 1 and 2, `too_old` is a 410, which says that the bytes may have been confirmed. A 200 could be a second one, and a 503 could never end.
Witnesses give `conflict` only if those with other blocks leave no quorum by themselves. Before, one liar's hash beside a closed height was enough.

**Test.** `crates/rhizome-lab/tests/control_plane/repeated_puts.rs`. The wide mixes no longer excuse `ForgottenRefused`.

**Cost.** Such a conflict takes a round trip, and is a 503 while no quorum is in reach. A client that retries until a 409 must stop at a 410 too.
