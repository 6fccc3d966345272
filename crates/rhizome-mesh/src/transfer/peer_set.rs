//! The limit of twelve peers for one block.
//!
//! Invariant: a node exchanges a live block's pieces with at most [`MAX_NEIGHBOURS`] peers, however
//! its neighbours change meanwhile. Only a peer that has failed may be replaced.

use rhizome_link::PeerId;

use crate::overlay::MAX_NEIGHBOURS;
use crate::slot::{Slot, SlotSet};

#[derive(Default)]
pub(super) struct PeerSet {
    /// Peers that count towards the limit but take no part now: they left for no fault of theirs, or
    /// it was an earlier attempt at the block that exchanged pieces with them.
    former: Vec<PeerId>,
    /// Neighbours that count even after they leave: they were among the `former` peers, or have sent
    /// a piece, useful or not.
    counted: SlotSet,
    /// Neighbours that came when the set was full.
    excluded: SlotSet,
}

impl PeerSet {
    pub fn excluded(&self) -> SlotSet {
        self.excluded
    }

    pub fn is_former(&self, peer: PeerId) -> bool {
        self.former.contains(&peer)
    }

    pub fn into_former(self) -> Vec<PeerId> {
        self.former
    }

    /// Counts peers that pieces may have passed to or from before this attempt began.
    pub fn inherit(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        self.former.extend(peers);
        self.former.sort();
        self.former.dedup();
    }

    /// Whether a neighbour may join the `present` peers without exceeding the limit. If not, it is
    /// excluded.
    pub fn admit(&mut self, slot: Slot, peer: PeerId, present: SlotSet) -> bool {
        if self.is_former(peer) {
            self.counted.insert(slot);
        }
        self.former.retain(|&former| former != peer);
        let has_room = present.contains(slot) || present.len() + self.former.len() < MAX_NEIGHBOURS;
        if !has_room {
            self.excluded.insert(slot);
        }
        has_room
    }

    pub fn record_piece(&mut self, slot: Slot) {
        self.counted.insert(slot);
    }

    /// Frees a slot. The peer still counts towards the limit if pieces were `exchanged` with it in
    /// this attempt, or may have been in an earlier one, unless it has `failed`.
    pub fn leave(&mut self, slot: Slot, peer: PeerId, failed: bool, exchanged: bool) {
        let still_counts = !failed && (exchanged || self.counted.contains(slot));
        self.counted.remove(slot);
        self.excluded.remove(slot);
        if still_counts && self.former.len() < MAX_NEIGHBOURS && !self.is_former(peer) {
            self.former.push(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::peer;

    #[test]
    fn the_place_of_a_peer_that_has_left_is_its_own_unless_it_failed() {
        let eleven: SlotSet = (1..MAX_NEIGHBOURS).collect();
        let admits = |still_counts: bool, newcomer| {
            let mut set = PeerSet::default();
            set.leave(0, peer(0), !still_counts, true);
            let admitted = set.admit(0, newcomer, eleven);
            assert_eq!(set.excluded().contains(0), !admitted);
            admitted
        };
        assert!(!admits(true, peer(20)));
        assert!(admits(true, peer(0)));
        assert!(admits(false, peer(20)));
    }

    #[test]
    fn a_peer_of_an_earlier_attempt_keeps_its_place_even_if_it_leaves_this_one_at_once() {
        for failed in [false, true] {
            let (mut peers, slot) = (PeerSet::default(), 0);
            peers.inherit((0..MAX_NEIGHBOURS as u32).map(PeerId));
            assert!(peers.admit(slot, PeerId(0), SlotSet::default()));
            peers.leave(slot, PeerId(0), failed, false);
            assert_eq!(peers.admit(slot, PeerId(99), SlotSet::default()), failed);
        }
    }
}
