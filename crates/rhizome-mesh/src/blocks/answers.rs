//! What a node says of a block without a transfer's help, from the window alone.
//!
//! Invariant: each answer is charged to the neighbour that asked, so that questions cannot fill the uplink.

use super::context::{Context, Sender};
use crate::backend::Backend;
use crate::header::SignedHeader;
use crate::names::BlockName;
use crate::slot::Slot;
use crate::transfer::{queue_feedback, ranks_at_rest};
use crate::transfers::Transfers;
use crate::window::{Entry, State, Window};
use crate::wire::{Feedback, Frame};

/// Sends a neighbour the headers that are listed for these heights.
pub fn headers<B: Backend>(
    cx: &mut Context<'_, B>,
    window: &Window,
    transfers: &Transfers<B>,
    from: Sender,
    heights: &[u64],
) {
    for &height in heights {
        if let Some(header) = window.header(height)
            && cx.out.uplink.allow_reply(cx.now, from.slot)
        {
            let age = transfers.block(height).and_then(|block| block.announced_age(cx.now));
            cx.out.uplink.queue_control(from.id, &Frame::Header { age, header: header.as_bytes() });
        }
    }
}

/// Answers feedback on a block that has no transfer. Returns the block's name if the neighbour
/// requests any of it and the disk has it.
pub fn feedback<B: Backend>(
    cx: &mut Context<'_, B>,
    window: &Window,
    transfers: &Transfers<B>,
    from: Sender,
    feedback: &Feedback,
) -> Option<BlockName> {
    let Entry { header, state, .. } = window.get(feedback.height)?;
    let geometry = header.fields().geometry;
    if header.tag() != feedback.tag {
        // The neighbour has another header for this height. Send it this node's, so that it has
        // evidence of the conflict.
        headers(cx, window, transfers, from, &[feedback.height]);
    } else if *state == State::Cancelled && feedback.reports.iter().any(|it| it.is_requested()) {
        ranks(cx, from.slot, header, false);
    } else if *state == State::Held && feedback.generations().end <= geometry.generations() {
        let reports = feedback.generations().zip(&feedback.reports);
        let mut sources = reports.filter(|&(generation, _)| generation < geometry.sources());
        if sources.clone().any(|(generation, it)| !it.is_complete(geometry.pieces(generation))) {
            ranks(cx, from.slot, header, true);
        }
        return sources.any(|(_, report)| report.is_requested()).then(|| header.name());
    }
    None
}

/// Sends a neighbour full ranks if the block `is_held`, and otherwise zero ranks with no request,
/// which stops the neighbour from pushing.
pub fn ranks<B: Backend>(
    cx: &mut Context<'_, B>,
    slot: Slot,
    header: &SignedHeader,
    is_held: bool,
) {
    if let Some(to) = cx.around.neighbours.get(slot)
        && cx.out.uplink.allow_reply(cx.now, slot)
    {
        let (backlog, reports) = (cx.backlog(), ranks_at_rest(header, is_held));
        queue_feedback(cx.now, &mut cx.out.uplink, to, header, backlog, false, &reports);
    }
}
