//! Following the overlay: neighbours that come and go, and what their links measure.

use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::config::in_ms;
use crate::overlay::Change;
use crate::peer::Peer;
use crate::routes::Way;
use crate::{Event, Suite};

/// A neighbour that leaves after this much silence has failed, rather than made room for another.
const DEAD: Duration = Duration::from_millis(700);
/// However many neighbours have just left, they take no more than this many places in a new block.
const MAX_PARTED: usize = 3;
/// Loss beyond this counts against a link; up to it, estimates differ mostly by chance.
const USUAL_LOSS: f32 = 0.42;

impl<S: Suite> Mesh<S> {
    #[inline]
    pub(super) fn follow_overlay(&mut self, now: Time) {
        while let Some(change) = self.overlay.poll_change() {
            match change {
                Change::Joined(peer) => self.join(now, peer),
                Change::Left(peer) => self.leave(now, peer),
            }
            let keys =
                self.overlay.neighbours().map(|(peer, _)| self.config.roster.member(peer).key);
            self.events.push_back(Event::Neighbours(keys.collect()));
        }
    }

    fn join(&mut self, now: Time, id: PeerId) {
        let (Some(slot), Some(link), Some(key)) =
            (self.peers.free(), self.overlay.stats(id), self.overlay.binding_key(id))
        else {
            return;
        };
        *self.peers.place(slot) = Some(Peer::new(now, id, link, key, self.trust.penalty(id)));
        self.read_links(now);
        self.routes.values_mut().for_each(|routes| routes.reset(slot));
        for block in self.blocks.values_mut().filter(|block| block.is_exclusive(now)) {
            block.admit(now, slot, id);
        }
        self.catching_up.tell_soon();
    }

    fn leave(&mut self, now: Time, id: PeerId) {
        let Some(slot) = self.peers.slot_of(id) else { return };
        let Some(peer) = self.peers.place(slot).take() else { return };
        *self.ways.place(slot) = None;
        self.routes.values_mut().for_each(|routes| routes.reset(slot));
        // A penalty is no sign of failure: it may date from a pause that is long over.
        let failed =
            now - peer.link.last_heard > DEAD || self.trust.is_cut_off(id) || peer.expelled;
        self.blocks.values_mut().for_each(|block| block.forget(slot, id, failed));
        if failed {
            self.catalogue.forget_partner(id);
        } else {
            self.parted.retain(|&(other, _)| other != id);
            self.parted.push_front((id, now));
            self.parted.truncate(MAX_PARTED);
        }
        self.check_after_parting(now, peer.inbox);
    }

    /// Copies the links' estimates, which are read far more often than they change.
    pub(super) fn read_links(&mut self, now: Time) {
        self.uplink.set_rate(now, self.overlay.uplink_rate());
        for (slot, peer) in self.peers.iter_mut() {
            peer.link = self.overlay.stats(peer.id).unwrap_or(peer.link);
            peer.outbox.set_limit(now, peer.link.rate_limit);

            let measured = (in_ms(peer.one_way()) + self.config.tuning.hop_ms).round() as u16;
            // Every change of a delay runs down the trees, so small ones are ignored.
            let delay = match self.ways.get(slot) {
                Some(way) if way.delay.abs_diff(measured) <= 1 + measured / 16 => way.delay,
                _ => measured.max(1),
            };
            let handicap = peer.penalty + (peer.link.loss_in - USUAL_LOSS).max(0.0) * 300.0;
            *self.ways.place(slot) = Some(Way {
                delay,
                handicap,
                belief: self.trust.belief(peer.id),
                lag: self.trust.lag(peer.id),
            });
        }
    }
}
