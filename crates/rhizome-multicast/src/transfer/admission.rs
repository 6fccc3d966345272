//! Which neighbours take part in a transfer: the twelve of its [`PeerSet`](super::peer_set::PeerSet),
//! and after a fault whoever has nowhere else to turn.

use rhizome_link::{PeerId, Time};
use rhizome_wire::wire::Feedback;

use super::download::Repeats;
use super::upload::STANDSTILL;
use super::view::View;
use super::waiver::STEP;
use super::{Stage, Transfer};
use crate::backend::Backend;
use crate::neighbourhood::Neighbourhood;
use crate::slot::Slot;

impl<B: Backend> Transfer<B> {
    /// Counts the peers of the block's earlier transfers towards the limit on peers.
    pub fn resume(&mut self, former: Vec<PeerId>, is_forged: bool) {
        self.is_forged = is_forged;
        self.is_resumed |= !former.is_empty();
        self.peer_set.inherit(former);
    }

    /// Admits neighbours while there is room: parents first, then the oldest.
    pub(super) fn choose_peers(&mut self, now: Time, around: &Neighbourhood) {
        self.peer_set.inherit(around.neighbours.draining(now));
        let forest = around.trees.forest(self.assembly.root());
        let mut neighbours: Vec<_> = around.neighbours.iter().collect();
        neighbours.sort_by_key(|&(slot, neighbour)| {
            let is_parent = forest.is_some_and(|forest| forest.subscriptions(slot).0 > 0);
            (!is_parent, neighbour.joined_at)
        });
        for (slot, _) in neighbours {
            self.admit(now, slot, false, around);
        }
    }

    pub fn neighbour_joined(&mut self, now: Time, slot: Slot, around: &Neighbourhood) {
        let block = &self.assembly;
        let is_gathering = block.born().is_some() && block.stage() == Stage::Gathering;
        if (block.is_live(now) || is_gathering) && self.admit(now, slot, false, around) {
            let view = View::new(now, &self.assembly, &self.availability, around);
            self.download.ask_newcomer(&view, slot);
            self.download.feedback().hurry(now, slot, Repeats::Once);
        }
    }

    /// Forgets a neighbour. One that has `failed` may be replaced at once.
    pub fn neighbour_left(&mut self, slot: Slot, id: PeerId, failed: bool) {
        self.record_requests(slot, id);
        self.peer_set.leave(id, failed);
        self.availability.leave(slot);
        self.download.leave(slot);
        self.upload.leave(slot);
        self.bystanders.leave(slot);
        if let Some(seeding) = &mut self.seeding {
            seeding.leave(slot);
        }
        if let Some(spread) = &mut self.spread {
            spread.leave(slot);
        }
    }

    /// Answers a neighbour that repeats the header, which it does until it gets feedback. Returns
    /// whether the neighbour takes part.
    pub fn acknowledge_header(&mut self, now: Time, slot: Slot, around: &Neighbourhood) -> bool {
        let is_admitted = self.admit(now, slot, false, around);
        if is_admitted {
            self.download.feedback().hurry(now, slot, Repeats::None);
        }
        is_admitted
    }

    /// Asks a neighbour for its ranks, if it is not yet a peer and may become one. It `is_holder`, or may be able to get the block.
    pub fn invite(&mut self, now: Time, slot: Slot, is_holder: bool, around: &Neighbourhood) {
        if self.peers().contains(slot) {
            return;
        }
        if !self.admit(now, slot, false, around) && is_holder {
            self.passed_over_at = Some(now);
        }
        if self.admit(now, slot, self.may_exceed(now, is_holder), around) {
            self.download.feedback().hurry(now, slot, Repeats::Once);
        }
    }

    /// Makes a neighbour a peer, if the set of peers has room. Returns whether it is one now.
    ///
    /// This is the only way to become a peer, and only peers are asked for pieces, sent pieces or
    /// have their pieces used. The limit is waived for an exchange `after_fault`, once the block is
    /// no longer live: see [`waiver`](super::waiver). A node that has lost its neighbours gains many at
    /// once, so a new link gets no waiver until those that have room have had time to serve it.
    pub fn admit(
        &mut self,
        now: Time,
        slot: Slot,
        after_fault: bool,
        around: &Neighbourhood,
    ) -> bool {
        let Some(neighbour) = around.neighbours.get(slot) else { return false };
        let has_waited = now - neighbour.joined_at > STEP;
        let is_forger = self.is_forged && neighbour.id == self.assembly.producer();
        let is_waived = after_fault && has_waited && !is_forger && !self.assembly.is_live(now);
        if !self.peers().contains(slot) && (self.peer_set.admit(neighbour.id) || is_waived) {
            self.availability.join(slot);
            self.download.join(slot);
        }
        self.peers().contains(slot)
    }

    /// Admits a neighbour that has sent feedback, if need be in the place of a peer that has no use for it.
    pub(super) fn admit_sender(
        &mut self,
        now: Time,
        slot: Slot,
        feedback: &Feedback,
        around: &Neighbourhood,
    ) -> bool {
        if self.admit(now, slot, false, around) {
            return true;
        }
        // A node that lacks the block itself cannot help the sender to recover.
        if self.assembly.lacking() > 0 {
            return false;
        }
        if let Some((idle, id)) = self.idle_peer(now, around) {
            self.neighbour_left(idle, id, false);
        }
        self.admit(now, slot, feedback.is_recovering, around)
    }

    /// A peer that has the block too, and with which no piece has passed or is on its way. A producer
    /// has none, since it must know where each neighbour stands.
    fn idle_peer(&self, now: Time, around: &Neighbourhood) -> Option<(Slot, PeerId)> {
        if self.assembly.is_own() || now - self.assembly.progress_at() < STANDSTILL {
            return None;
        }
        let mut neighbours = around.neighbours.iter().map(|(slot, neighbour)| (slot, neighbour.id));
        neighbours.find(|&(slot, id)| {
            self.availability.has_enough(slot)
                && !self.download.has_requests_with(slot)
                && self.peer_set.is_unused(id)
        })
    }

    /// Ends the transfer. Returns the peers that count towards the limit in the block's next one.
    pub fn take_peers(&mut self, around: &Neighbourhood) -> Vec<PeerId> {
        for (slot, neighbour) in around.neighbours.iter() {
            self.record_requests(slot, neighbour.id);
        }
        std::mem::take(&mut self.peer_set).into_exchanged()
    }

    /// Counts an open request as an exchange, since its pieces may be on their way.
    fn record_requests(&mut self, slot: Slot, id: PeerId) {
        if self.download.has_requests_with(slot) {
            self.peer_set.record_exchange(id);
        }
    }
}
