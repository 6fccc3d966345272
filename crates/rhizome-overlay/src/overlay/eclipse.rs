//! What a node does when other members receive blocks and it does not.
//!
//! One honest neighbour is enough: it brings the blocks that expose the others. Among equal stakes the node frees a
//! random slot for one. A member with little stake would fill that with the next cheap seat, since nobody else wants its
//! link. So it also asks richer members for their slots for the needy.

use rhizome_link::{PeerId, Time};
use tracing::warn;

use super::admission::NEEDY_SLOTS;
use super::neighbours::HEALTHY_DEGREE;
use super::survey::STARVED_AFTER;
use super::{DialReason, Overlay};

impl Overlay {
    /// Says that the node is short of CPU, so it would be late with blocks among any neighbours.
    pub fn record_shortage(&mut self, now: Time) {
        self.short_of_cpu_until = now + STARVED_AFTER;
    }

    /// Drops the neighbour with the least stake, or of equals the one with the lowest lot, and dials richer members.
    pub(super) fn escape_eclipse(&mut self, now: Time) {
        warn!("other members receive blocks and this node does not: replacing a neighbour");
        let prices = self.neighbours.iter().map(|peer| (peer, self.pool.price(peer)));
        let poorest = prices.min_by_key(|(_, price)| (price.stake.to_bits(), price.lot.to_bits()));
        let Some((poorest, price)) = poorest else { return };
        self.shun(now, poorest);

        let is_richer = |&peer: &PeerId| self.pool.price(peer).stake > price.stake;
        let richer = Vec::from_iter(self.survey.receivers().iter().copied().filter(is_richer));
        self.rescuers.retain(|&peer| self.neighbours.contains(peer));
        for peer in self.pool.draw(&richer, NEEDY_SLOTS, &mut self.rng) {
            self.rescuers.push(peer);
            self.dial(now, peer, DialReason::Urgent);
        }
    }

    /// The degree for the beacon. A rescued node stays needy, or the next caller would take its slot.
    pub(super) fn claimed_degree(&self) -> usize {
        let is_rescued = self.rescuers.iter().any(|&peer| self.neighbours.contains(peer));
        let degree = self.neighbours.degree();
        if is_rescued { degree.min(HEALTHY_DEGREE) } else { degree }
    }
}
