//! Neighbours that come, go and misbehave, and messages between hosts.

use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::multicast::Multicast;
use rhizome_multicast::report::CutOff;
use rhizome_multicast::score::Observation;
use rhizome_overlay::{Change, PublicKey, Roster};
use rhizome_wire::wire::Frame;

use super::Mesh;
use crate::event::{Event, Message};

impl<B: Backend> Mesh<B> {
    #[inline]
    pub(super) fn follow_overlay(&mut self, now: Time) {
        while let Some(change) = self.multicast.overlay.poll_change() {
            let (Change::Joined(peer) | Change::Left(peer)) = change;
            match change {
                Change::Joined(_) => self.neighbour_joined(now, peer),
                Change::Left(_) => self.neighbour_left(now, peer),
            }
            // Strangers must not make a node write to its disk.
            if Roster::is_stranger(peer) {
                continue;
            }
            let members =
                self.multicast.overlay.neighbours().filter(|&id| !Roster::is_stranger(id));
            let keys = members.map(|id| self.config.roster.member(id).key);
            self.events.push_back(Event::Neighbours(keys.collect()));
        }
    }

    fn neighbour_joined(&mut self, now: Time, id: PeerId) {
        let (Some(link), Some(key), Some(role)) = (
            self.multicast.overlay.stats(id),
            self.multicast.overlay.binding_key(id),
            self.multicast.overlay.role(id),
        ) else {
            return;
        };
        let Some(slot) = self.multicast.around.join(now, (id, role), link, key) else { return };
        self.multicast.out.uplink.join(slot);
        self.multicast.intake.join(slot, key);
        self.inventories.join(slot);
        self.bulletins.join(slot);
        self.disputes.join(slot);
        self.loads.join(slot);
        self.searches.join(slot);
        if let Some(relay) = self.strangers.relay.as_mut().filter(|_| role.is_open()) {
            relay.join(slot);
        }
        self.refresh_links(now);
        self.multicast
            .transfers
            .iter_mut()
            .for_each(|transfer| transfer.neighbour_joined(now, slot, &self.multicast.around));
    }

    fn neighbour_left(&mut self, now: Time, id: PeerId) {
        let Some(slot) = self.multicast.around.neighbours.slot_of(id) else { return };
        let failed =
            self.multicast.around.leave(now, slot, self.multicast.overlay.has_lost(now, id));
        self.multicast.out.uplink.leave(slot);
        self.multicast.out.uplink.drop_riders(id);
        self.inventories.leave(slot);
        self.searches.leave(slot);
        self.disputes.leave(slot);
        self.gate.leave(slot);
        if let Some(relay) = &mut self.strangers.relay {
            relay.leave(slot);
        }
        self.multicast
            .transfers
            .iter_mut()
            .for_each(|transfer| transfer.neighbour_left(slot, id, failed));
        if failed {
            self.table.neighbour_failed(id);
        }
        self.multicast.intake.leave(
            now,
            slot,
            &mut self.multicast.transfers,
            &self.multicast.around,
            &mut self.multicast.out,
        );
    }

    pub(super) fn refresh_links(&mut self, now: Time) {
        self.multicast.refresh_links(now);
        self.producer.set_uplink_rate(now, self.multicast.around.congestion.uplink_rate());
        self.fetcher.set_downlink_rate(now, self.multicast.around.congestion.downlink_rate());
    }

    /// Follows what the last input did to the table, and scores what neighbours were seen to do.
    #[inline]
    pub(super) fn settle(&mut self, now: Time) {
        while let Some(report) = self.multicast.out.reports.pop_front() {
            self.handle_report(now, report);
        }
        self.follow_table(now);
        while let Some((peer, observation)) = self.multicast.out.observations.pop_front() {
            self.observe(now, peer, observation);
        }
    }

    /// Scores what the neighbours have done in live blocks.
    pub(super) fn review_conduct(&mut self, now: Time) {
        for transfer in self.multicast.transfers.iter_mut() {
            let Some(conduct) = transfer.poll_conduct(now, &self.multicast.around) else {
                continue;
            };
            // Honest neighbours seem silent or late if they have another block, or are waiting.
            let block = transfer.block();
            let is_disputed =
                self.table.listed(block.id().height).is_some_and(|entry| entry.is_disputed());
            if !is_disputed && self.table.position().is_near(block.distance()) {
                self.multicast.out.observations.extend(conduct);
            }
        }
        self.settle(now);
    }

    pub(super) fn observe(&mut self, now: Time, peer: PeerId, observation: Observation) {
        if self.multicast.around.scores.observe(now, peer, observation) {
            self.multicast.out.counters.expelled += 1;
            self.multicast.overlay.shun(now, peer);
            self.follow_overlay(now);
        }
    }

    /// Cuts a peer off for good, on the proof that `record` names.
    pub(super) fn cut_off(&mut self, now: Time, peer: PeerId, record: CutOff) {
        if self.multicast.around.scores.is_cut_off(peer) {
            return;
        }
        self.multicast.out.counters.cut_offs += 1;
        if Roster::is_stranger(peer) {
            self.cut_off_stranger(now, peer);
        } else {
            self.ban(now, peer);
            self.events.push_back(Event::CutOff(record));
        }
    }

    /// Cuts off a peer whose query, offer or bulletin has a false signature. Those are checked on this thread,
    /// so a milder penalty, which spares pins, would let one neighbour take all its time.
    pub(super) fn cut_off_forger(&mut self, now: Time, peer: PeerId) {
        self.multicast.out.counters.forgeries += 1;
        let (key, reason) = (self.config.roster.member(peer).key, "sent a false signature".into());
        self.cut_off(now, peer, CutOff { key, reason, bad_pieces: 0 });
    }

    pub(super) fn ban(&mut self, now: Time, peer: PeerId) {
        self.multicast.around.scores.cut_off(&self.config.roster, peer);
        self.multicast.overlay.ban(now, peer);
        self.follow_overlay(now);
    }

    /// Sends another member's host one datagram, which it gets as an [`Event::Message`] unless it is
    /// lost. Any node reaches its neighbours, and a producer reaches every public member. Messages
    /// are rationed at both ends, and those beyond the ration are dropped.
    pub fn send_message(&mut self, now: Time, to: &PublicKey, bytes: &[u8]) {
        let config = &self.config;
        let Multicast { around, .. } = &mut self.multicast;
        let Some(peer) = config.roster.id(to) else { return };
        let is_linked = around.neighbours.slot_of(peer).is_some();
        if is_linked
            || (config.roster.member(around.me).producer && !around.scores.is_cut_off(peer))
        {
            self.multicast.ask(now, peer, &Frame::Message(bytes));
        }
    }

    /// Answers a message, once. Unless the two are neighbours, an answer that is longer than the
    /// message is dropped.
    pub fn reply(&mut self, now: Time, message: &Message, bytes: &[u8]) {
        if let Some(peer) = self.config.roster.id(&message.from) {
            self.multicast.answer(now, (peer, message.path), &Frame::Message(bytes));
        }
    }

    /// The neighbours whose messages this node hears, each with whether it has fallen silent.
    pub fn sources(&self, now: Time) -> impl Iterator<Item = (PublicKey, bool)> + Clone {
        let sources = self.multicast.around.neighbours.sources().map(|(_, neighbour)| neighbour);
        let sources = sources.filter(|source| !source.role.is_open());
        sources.map(move |source| (self.config.roster.member(source.id).key, source.is_silent(now)))
    }
}
