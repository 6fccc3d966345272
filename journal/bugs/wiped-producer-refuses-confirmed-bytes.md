# A producer that has no record of a 201 answers confirmed bytes with 409

**Status:** partly fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A block gets its 201, and its producer then gets an empty disk or an old one. The same bytes are put again while the block is in the window, and get a final 409.
A client that has missed the 201 then takes a confirmed block for refused. The witnesses keep the block. There are three ways:

1. A refounding has come between. The answer is `too_old`.
2. A liar has named another block at that height during a handover. The answer is `too_old`.
3. Another producer has signed a rival, and the new disk has got that one's header first. The answer is `conflict`, at once.

The first two need no lost disk if the node never gave the 201 itself: the block was confirmed in the background after a 503, or the bytes are put at another producer. A real rival can then take the liar's part.

**Cause.** Only the producer's own log remembers that a block was confirmed. Without that record, in 1 and 2 the witnesses say that the height is closed, which means only that they cannot tell, and `Confirmation::result` takes that for a refusal.
In 3 the transport's `accept` answers from the listed header, and asks no witness.

**Fix.** The log records what is confirmed in the background. For 3, a producer that may have signed the height before its start asks the witnesses for receipts of these bytes, and answers as they do.

**Still open: 1 and 2.** The witnesses have shut the height because they cannot tell which block was confirmed, and the only record is gone. So a 200 could be a second one, and a 503 could never end.
The answer stays 409 `too_old`, which says that the network is past the height. A new code would say more, but programs that know the present two would stop at it.

**Test.** `crates/rhizome-lab/tests/control_plane/repeated_puts.rs`. `they_get_no_409_after_a_lost_disk_and_a_refounding` shows the first way and is expected to fail, and the mixes count its kind as `ForgottenRefused`.

**Cost.** Such a conflict takes a round trip, and is a 503 while no quorum is in reach.
