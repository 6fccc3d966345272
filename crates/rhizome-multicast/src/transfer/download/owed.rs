//! Finding the generations that a sender had, was free to send, and did not send.
//!
//! A request often moves before a far sender could have answered. The sender hears of that only later, so it is
//! watched for a round trip more.

use rhizome_codec::Format;
use rhizome_link::{LinkStats, Time};

use super::lateness::{queueing, short};
use super::request::{Interest, Kind, Pending, Request};
use crate::backend::Backend;
use crate::neighbours::Neighbour;
use crate::slot::Slot;
use crate::transfer::view::View;

/// A generation that its sender reports having.
struct Claim {
    generation: usize,
    request: Request,
    /// The number of the first packet that carried the request. A parent needs none.
    packet: u64,
    /// This node's rank, while the request stood.
    rank: usize,
    /// Since when pieces could have been arriving.
    since: Time,
    /// Until when they could, before the sender hears that the request has ended.
    until: Time,
}

#[derive(Default)]
pub(super) struct Claims(Vec<Claim>);

impl Claims {
    /// Watches a request whose sender now reports the generation. The producer is not watched, since it serves
    /// its first hops before any other request. Nor is parity, for which a node asks only now and then.
    pub fn watch<B: Backend>(&mut self, view: &View<'_, B>, generation: usize, request: Request) {
        let Some(sender) = view.neighbours.get(request.sender) else { return };
        let is_source = generation < view.block.sources();
        if view.is_before_deadline() && is_source && sender.id != view.block.producer() {
            let LinkStats { rtt, min_rtt, outward, .. } = sender.link;
            let (since, until) = (view.now.max(request.at + rtt), view.now + min_rtt);
            let packet = if request.kind == Kind::Parent { 0 } else { outward.sent };
            self.0.push(Claim { generation, request, packet, rank: 0, since, until });
        }
    }

    pub fn forget(&mut self, slot: Slot) {
        self.0.retain(|claim| claim.request.sender != slot);
    }

    /// Calls `withheld` with the sender of each generation that has been kept back.
    pub fn review<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generations: &[Pending],
        mut withheld: impl FnMut(&Neighbour),
    ) {
        self.0.retain_mut(|claim| {
            let (slot, generation) = (claim.request.sender, claim.generation);
            let Some(sender) = view.neighbours.get(slot) else { return false };
            if generations[generation].sent_by.contains(slot)
                || generations[generation].interest != Interest::Steady
                || !has_to_send(view, slot, generation)
                || view.peers.report(slot, generation).rank() <= claim.rank
                || sender.has_outages(view.now)
            {
                return false;
            }
            if generations[generation].is_requested_from(slot) && view.wants(generation) {
                claim.until = view.now + sender.link.min_rtt;
                claim.rank = view.block.generation(generation).rank();
            } else if sender.run_ends_at + sender.link.min_rtt > claim.until {
                // These may be the very pieces, which are no longer of any use.
                return false;
            }
            let is_busy = !sender.backlog.is_zero() || sender.rates.is_held_back;
            claim.since = claim.since.max(if is_busy { view.now } else { sender.run_ends_at });
            let due = claim.since + short(view, sender) + queueing(sender) + view.slowdown();
            // Only later packets show that the link has been up both ways.
            let has_heard = claim.packet < sender.link.outward.settled.max(1);
            let is_owed = has_heard && due <= claim.until;
            if is_owed && due < sender.link.last_heard {
                withheld(sender);
                return false;
            }
            view.is_live() && (is_owed || view.now <= claim.until)
        });
    }
}

/// Whether a peer reports most of a generation, and the manifest without which it can verify none of that.
/// In the compact format a parent sends a leaf nothing below full rank, so there it must report all.
pub(super) fn has_to_send<B: Backend>(view: &View<'_, B>, slot: Slot, generation: usize) -> bool {
    if view.block.generation(generation).shape().format != Format::Dense {
        return view.peers.is_complete(slot, generation);
    }
    view.peers.has_most(slot, generation) && view.peers.report(slot, generation).has_manifest()
}
