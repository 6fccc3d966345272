//! Neighbours that come, go and misbehave.

use std::sync::Arc;

use rhizome_link::{PeerId, Time};
use rhizome_overlay::{Change, PublicKey, Roster};

use super::{Multicast, STRANGER};
use crate::backend::Backend;
use crate::output::Report;
use crate::report::{CutOff, PeerStatus};
use crate::score::Observation;
use crate::settings::Settings;
use crate::slot::Sender;
use crate::transfer::Assembly;

impl<B: Backend> Multicast<B> {
    #[inline]
    pub(super) fn follow_overlay(&mut self, now: Time) {
        while let Some(change) = self.overlay.poll_change() {
            let (Change::Joined(peer) | Change::Left(peer)) = change;
            match change {
                Change::Joined(_) => self.neighbour_joined(now, peer),
                Change::Left(_) => self.neighbour_left(now, peer),
            }
            // Strangers must not make a node write to its disk.
            if Roster::is_stranger(peer) {
                continue;
            }
            let members = self.overlay.neighbours().filter(|&id| !Roster::is_stranger(id));
            let keys = members.map(|id| self.config.roster.member(id).key);
            self.out.reports.push_back(Report::Neighbours(keys.collect()));
        }
    }

    fn neighbour_joined(&mut self, now: Time, id: PeerId) {
        let (Some(link), Some(key), Some(role)) =
            (self.overlay.stats(id), self.overlay.binding_key(id), self.overlay.role(id))
        else {
            return;
        };
        let Some(slot) = self.around.join(now, (id, role), link, key) else { return };
        self.out.uplink.join(slot);
        self.intake.join(slot, key);
        self.out.reports.push_back(Report::Joined(slot, role));
        self.refresh_links(now);
        self.transfers
            .iter_mut()
            .for_each(|transfer| transfer.neighbour_joined(now, slot, &self.around));
    }

    fn neighbour_left(&mut self, now: Time, id: PeerId) {
        let Some(slot) = self.around.neighbours.slot_of(id) else { return };
        let failed = self.around.leave(now, slot, self.overlay.has_lost(now, id));
        self.out.uplink.leave(slot);
        self.out.uplink.drop_riders(id);
        self.transfers.iter_mut().for_each(|transfer| transfer.neighbour_left(slot, id, failed));
        self.intake.leave(now, slot, &mut self.transfers, &self.around, &mut self.out);
        self.out.reports.push_back(Report::Left { from: Sender { slot, id }, failed });
    }

    /// Changes to another roster of the same network, and other pins.
    pub fn set_peers(&mut self, now: Time, settings: Settings) {
        self.config = settings;
        let roster = Arc::clone(&self.config.roster);
        self.overlay.set_peers(now, Arc::clone(&roster), &self.config.pins);
        self.around.members = roster.len();
        self.follow_overlay(now);
        self.intake.set_roster(roster);
        self.apply_roster(now);
    }

    pub(super) fn apply_roster(&mut self, now: Time) {
        for peer in self.around.scores.cut_off_members(&self.config.roster) {
            self.ban(now, peer);
        }
        self.around.congestion.set_heeds_all(self.config.has_only_followers);
        for transfer in self.transfers.iter_mut() {
            let producer = transfer.block().header().fields().producer_in(&self.config.roster);
            transfer.set_producer(producer.unwrap_or(STRANGER));
        }
    }

    /// Says that the witnesses have shown this open follower to be up to date, so its parents have done their work.
    pub fn record_up_to_date(&mut self, now: Time) {
        self.overlay.record_up_to_date(now);
    }

    /// Notes what the neighbours have done in those live blocks that `count`.
    pub fn review_conduct(&mut self, now: Time, count: impl Fn(&Assembly<B>) -> bool) {
        for transfer in self.transfers.iter_mut() {
            if let Some(conduct) = transfer.poll_conduct(now, &self.around)
                && count(transfer.block())
            {
                self.out.observations.extend(conduct);
            }
        }
    }

    /// Notes what a peer has done, for the next [`score`](Self::score).
    pub fn observe(&mut self, peer: PeerId, observation: Observation) {
        self.out.observe(peer, observation);
    }

    /// Scores all that has been noted.
    #[inline]
    pub fn score(&mut self, now: Time) {
        while let Some((peer, observation)) = self.out.observations.pop_front() {
            self.blame(now, peer, observation);
        }
    }

    /// Scores what a peer has done at once, and replaces the peer if that was too much.
    pub fn blame(&mut self, now: Time, peer: PeerId, observation: Observation) {
        if self.around.scores.observe(now, peer, observation) {
            self.out.counters.expelled += 1;
            self.overlay.shun(now, peer);
            self.follow_overlay(now);
        }
    }

    /// Cuts a peer off for good, on the proof that `record` names.
    pub(super) fn cut_off(&mut self, now: Time, peer: PeerId, record: CutOff) {
        if self.around.scores.is_cut_off(peer) {
            return;
        }
        self.out.counters.cut_offs += 1;
        if Roster::is_stranger(peer) {
            // Strangers have a list of their own, which is not saved.
            self.around.scores.cut_off_stranger(peer);
            self.overlay.ban(now, peer);
            self.follow_overlay(now);
        } else {
            self.ban(now, peer);
            self.out.reports.push_back(Report::CutOff(record));
        }
    }

    /// Cuts off a peer whose query, offer or bulletin has a false signature. Those are checked on this thread,
    /// so a milder penalty, which spares pins, would let one neighbour take all its time.
    pub fn cut_off_forger(&mut self, now: Time, peer: PeerId) {
        self.out.counters.forgeries += 1;
        let (key, reason) = (self.config.roster.member(peer).key, "sent a false signature".into());
        self.cut_off(now, peer, CutOff { key, reason, bad_pieces: 0 });
    }

    fn ban(&mut self, now: Time, peer: PeerId) {
        self.around.scores.cut_off(&self.config.roster, peer);
        self.overlay.ban(now, peer);
        self.follow_overlay(now);
    }

    /// Each neighbour, as an operator sees it.
    pub fn peers(&self) -> Vec<PeerStatus> {
        let mut all = self.around.statuses(&self.config.roster);
        for (status, (_, neighbour)) in all.iter_mut().zip(self.around.neighbours.iter()) {
            if let Some(link_key) = self.overlay.stranger_key(neighbour.id) {
                status.key = PublicKey(link_key).to_string();
            }
        }
        all
    }

    pub fn lift_cut_off(&mut self, key: &PublicKey) {
        if let Some(peer) = self.around.scores.lift_cut_off(&self.config.roster, key) {
            self.overlay.unban(peer);
        }
    }
}
