//! All that a node knows of its neighbours regardless of any block. Every decision about a block
//! reads it, and none changes it.

use rhizome_link::{LinkStats, PeerId, Time};

use crate::config::Tuning;
use crate::neighbours::Neighbours;
use crate::report::PeerStatus;
use crate::roster::Roster;
use crate::score::Scores;
use crate::slot::Slot;
use crate::time::in_ms;
use crate::trees::Trees;

pub(crate) struct Neighbourhood {
    pub me: PeerId,
    pub tuning: Tuning,
    pub neighbours: Neighbours,
    pub scores: Scores,
    pub trees: Trees,
}

impl Neighbourhood {
    pub fn new(me: PeerId, tuning: Tuning, scores: Scores) -> Neighbourhood {
        let (neighbours, trees) = (Neighbours::default(), Trees::new(me));
        Neighbourhood { me, tuning, neighbours, scores, trees }
    }

    /// Gives a new neighbour a slot, if one is free.
    pub fn join(
        &mut self,
        now: Time,
        id: PeerId,
        link: LinkStats,
        binding_key: [u8; 32],
    ) -> Option<Slot> {
        let slot = self.neighbours.join(now, id, link, binding_key)?;
        self.trees.reset(now, slot);
        Some(slot)
    }

    /// Frees a slot. Returns whether the neighbour has failed: it fell silent, or was thrown out. A
    /// penalty is no sign of that, since it may date from a pause that is long over.
    pub fn leave(&mut self, now: Time, slot: Slot) -> bool {
        let Some(neighbour) = self.neighbours.get(slot) else { return false };
        let failed = self.scores.leave(neighbour.id) || neighbour.is_silent(now);
        self.neighbours.leave(now, slot, failed);
        self.trees.reset(now, slot);
        failed
    }

    /// Each neighbour, as an operator sees it.
    pub fn statuses(&self, roster: &Roster) -> Vec<PeerStatus> {
        let statuses = self.neighbours.iter().map(|(slot, neighbour)| {
            let (member, link) = (roster.member(neighbour.id), &neighbour.link);
            let (stripes_in, stripes_out) = self.trees.subscriptions(slot);
            PeerStatus {
                key: hex::encode(member.key),
                address: link.path.address,
                protocol: link.protocol.version,
                mtu: link.path.mtu,
                fragmented_in: link.path.fragmented_in,
                fragmented_out: link.path.fragmented_out,
                rtt_ms: in_ms(link.rtt),
                loss_in: link.loss_in,
                loss_out: link.loss_out,
                bytes_in: link.bytes_in,
                bytes_out: link.bytes_out,
                trust: self.scores.trust(neighbour.id),
                stripes_in,
                stripes_out,
            }
        });
        statuses.collect()
    }

    /// Takes in the links' latest estimates.
    pub fn refresh(&mut self, stats: impl Fn(PeerId) -> Option<LinkStats>) {
        self.neighbours.refresh(stats);
        self.trees.refresh_links(&self.neighbours, &self.scores, self.tuning.hop_ms);
    }
}
