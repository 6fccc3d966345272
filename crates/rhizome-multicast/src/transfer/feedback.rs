//! Putting feedback together: the ranks that a node reports to a peer, and the frames for them.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::wire::{Feedback, Frame, MAX_REPORTS, RankReport};

use super::assembly::Assembly;
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::uplink::Uplink;

/// Queues feedback on a block, in as many frames as it takes.
pub fn queue_feedback(
    now: Time,
    uplink: &mut Uplink,
    to: &Neighbour,
    header: &SignedHeader,
    backlog: Duration,
    is_recovering: bool,
    reports: &[RankReport],
) {
    let (height, tag, through) = (header.height(), header.tag(), to.accounted_through(now) as u32);
    for (index, reports) in reports.chunks(MAX_REPORTS).enumerate() {
        let (first, reports) = ((index * MAX_REPORTS) as u16, reports.to_vec());
        let feedback = Feedback { height, tag, through, backlog, is_recovering, first, reports };
        uplink.queue_control(to.id, &Frame::Feedback(feedback));
    }
}

/// The reports for a block that is not in memory. If it `is_held`, every source generation is
/// complete. If not, every rank is 0 and nothing is requested, which stops a parent from pushing
/// it.
pub fn ranks_at_rest(header: &SignedHeader, is_held: bool) -> Vec<RankReport> {
    let geometry = header.fields().geometry;
    let complete = |generation| RankReport::new(geometry.pieces(generation), true, false);
    if is_held {
        (0..geometry.sources()).map(complete).collect()
    } else {
        vec![RankReport::default(); geometry.generations()]
    }
}

/// This node's ranks as it tells them to its peers.
pub(super) fn ranks<B: Backend>(block: &Assembly<B>) -> Vec<RankReport> {
    let mut reports = block.reports().to_vec();
    if block.has_false_parity() {
        // Counting that parity, peers would think that this node has enough, and stop answering.
        for parity in (block.sources()..reports.len()).filter(|&index| block.is_complete(index)) {
            reports[parity] = RankReport::default();
        }
    }
    reports
}
