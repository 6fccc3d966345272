//! Whether a node may vote at all.
//!
//! A disk may be old or empty at any start, and the validators with such disks could finalise past views
//! again. So a process votes only once it knows of all that was final at over half of all nodes when it first heard them.

use std::collections::BTreeMap;

use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// An epoch, and the last view that is known to be final in it.
pub type Place = (u64, u64);

pub struct RollCall {
    /// How many other nodes make a majority with this one.
    needed: usize,
    /// Each peer's first word, since a node that follows a running chain is always a little behind its last.
    heard: Mutex<BTreeMap<PublicKey, Place>>,
    caught_up: SetOnce<()>,
}

impl RollCall {
    pub fn new(nodes: usize) -> Self {
        let needed = nodes / 2;
        let caught_up = SetOnce::new_with((needed == 0).then_some(()));
        Self { needed, heard: Mutex::default(), caught_up }
    }

    /// Records where a peer is, and where this node is.
    pub fn record(&self, peer: &PublicKey, theirs: Place, own: Place) {
        let mut heard = self.heard.lock();
        let first = heard.entry(peer.clone()).or_insert(theirs);
        *first = theirs.min(*first);
        if heard.values().filter(|&&first| first <= own).count() >= self.needed {
            // It may be set already.
            let _ = self.caught_up.set(());
        }
    }

    /// Whether an earlier process may have got as far as an epoch. It may have known of one more than the majority.
    pub fn may_have_reached(&self, epoch: u64) -> bool {
        self.heard
            .lock()
            .values()
            .map(|&(first, _)| first + 1)
            .max()
            .is_none_or(|last| epoch <= last)
    }

    pub async fn await_majority(&self) {
        if !self.caught_up.initialized() {
            println!(
                "this disk may be old, so it votes once {} other nodes are not ahead",
                self.needed
            );
        }
        self.caught_up.wait().await;
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;

    use super::*;
    use crate::committee::Nodes;
    use crate::network::free_address;

    #[test]
    fn a_peer_counts_only_once_this_node_knows_of_the_view_that_it_first_named() {
        let peer = Nodes::new(0, vec![free_address()]).signers[0].public_key();
        let roll_call = RollCall::new(3);
        roll_call.record(&peer, (0, 40), (0, 0));
        assert!(!roll_call.caught_up.initialized());
        roll_call.record(&peer, (0, 45), (0, 40));
        assert!(roll_call.caught_up.initialized());
    }
}
