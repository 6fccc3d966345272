//! The limit of twelve peers for one block.
//!
//! Invariant: a peer that has exchanged a block's pieces with this node stays in the block's set for
//! as long as the table lists the block, unless the peer fails. The set never exceeds
//! [`MAX_NEIGHBOURS`].

use std::collections::BTreeMap;

use rhizome_link::PeerId;
use rhizome_overlay::MAX_NEIGHBOURS;

#[derive(Default)]
pub(super) struct PeerSet {
    /// Each peer, and whether pieces may have passed to or from it.
    has_exchanged: BTreeMap<PeerId, bool>,
}

impl PeerSet {
    /// Adds a peer if there is room. Returns whether the set has the peer now.
    pub fn admit(&mut self, peer: PeerId) -> bool {
        if self.has_exchanged.len() < MAX_NEIGHBOURS {
            self.has_exchanged.entry(peer).or_default();
        }
        self.has_exchanged.contains_key(&peer)
    }

    pub fn record_exchange(&mut self, peer: PeerId) {
        self.has_exchanged.entry(peer).and_modify(|has_exchanged| *has_exchanged = true);
    }

    /// Whether a peer has a place and has exchanged nothing.
    pub fn is_unused(&self, peer: PeerId) -> bool {
        self.has_exchanged.get(&peer) == Some(&false)
    }

    /// Adds peers that pieces may have passed to or from before this transfer began.
    pub fn inherit(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        for peer in peers {
            self.admit(peer);
            self.record_exchange(peer);
        }
    }

    /// Frees the place of a departed peer, if the peer has `failed` or exchanged nothing.
    pub fn leave(&mut self, peer: PeerId, failed: bool) {
        self.has_exchanged.retain(|&other, &mut exchanged| other != peer || (exchanged && !failed));
    }

    /// The peers that the block's next transfer must [inherit](Self::inherit).
    pub fn into_exchanged(self) -> Vec<PeerId> {
        let peers = self.has_exchanged.into_iter();
        peers.filter_map(|(peer, has_exchanged)| has_exchanged.then_some(peer)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEWCOMER: PeerId = PeerId(99);

    fn twelve() -> impl Iterator<Item = PeerId> {
        (0..MAX_NEIGHBOURS as u32).map(PeerId)
    }

    #[test]
    fn the_place_of_a_peer_that_has_left_is_its_own_unless_it_failed() {
        let admits = |has_exchanged, failed, newcomer| {
            let mut set = PeerSet::default();
            assert!(twelve().all(|peer| set.admit(peer)));
            if has_exchanged {
                set.record_exchange(PeerId(0));
            }
            set.leave(PeerId(0), failed);
            set.admit(newcomer)
        };
        assert!(!admits(true, false, NEWCOMER));
        assert!(admits(true, false, PeerId(0)));
        assert!(admits(true, true, NEWCOMER));
        assert!(admits(false, false, NEWCOMER));
    }

    #[test]
    fn a_peer_of_an_earlier_attempt_keeps_its_place_even_if_it_leaves_this_one_at_once() {
        for failed in [false, true] {
            let mut set = PeerSet::default();
            set.inherit(twelve());
            assert!(set.admit(PeerId(0)));
            set.leave(PeerId(0), failed);
            assert_eq!(set.admit(NEWCOMER), failed);
        }
    }
}
