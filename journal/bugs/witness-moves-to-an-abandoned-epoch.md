# A witness that moved on alone was never ready again

**Status:** fixed before any release, but for the cost below. **Found by:** a simulated change of stake that was undone within 30 ms.

**How it showed.** One witness of seven saw a quorum wish for new stakes and moved on. The others took the old roster back before they saw as much. The one stayed unready.

**Cause.** It read only the witnesses of its own epoch, and none of those took office. It cannot go back, since it has told others that it gives no more receipts in the parent.

**Fix.** Once it has seen most of the parent's weight still in office for 1 s, it reads those, with no vote of its own. Any node that lags may do the same: a child takes office only
after a quorum of the parent have stopped. The delay keeps its vote in the read that carries it through an ordinary handover.

**Test.** `breaches::one_witness_that_moves_to_an_abandoned_epoch_is_ready_again` in `control_plane`.

**Cost.** The witness counts as down until the next handover. If it is a producer, it gets no 201 until then.
