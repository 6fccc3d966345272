//! How far this validator's key may have signed in an epoch, by any earlier process and on any disk.
//!
//! A process signs a block only for a view that it has entered. That takes a quorum's votes in the view before. So of
//! any validators that meet every quorum, one is in that earlier view or beyond.
//!
//! A liar can name a far view, and keep a restarted validator from leading until it restarts again. A real chain would
//! ask for the certificate that opened the view.

use std::collections::BTreeMap;

use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{Faults, N3f1, ordered::Set};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

pub struct Past {
    epoch: u64,
    validators: Set<PublicKey>,
    /// The height of the first view of this epoch that each other validator has said it is in.
    heard: Mutex<BTreeMap<PublicKey, u64>>,
    highest: SetOnce<u64>,
}

impl Past {
    pub fn new(epoch: u64, validators: Set<PublicKey>) -> Self {
        let highest = SetOnce::new_with((validators.len() == 1).then_some(0));
        Self { epoch, validators, heard: Mutex::default(), highest }
    }

    /// Records the height of the view that a peer's engine is in.
    pub fn record(&self, peer: &PublicKey, height: u64) {
        if rhizome_simplex::epoch_of(height) != self.epoch
            || height == 0
            || self.validators.position(peer).is_none()
        {
            return;
        }
        let mut heard = self.heard.lock();
        heard.entry(peer.clone()).or_insert(height);
        let count = self.validators.len();
        if heard.len() > count - N3f1::quorum(count) as usize {
            // It may be set already.
            let _ = self.highest.set(heard.values().max().map_or(0, |view| view + 1));
        }
    }

    /// Waits until enough validators have spoken. The only validator has nobody to ask, and gets 0.
    pub async fn highest_signed(&self) -> u64 {
        *self.highest.wait().await
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;

    use super::*;
    use crate::committee::{Committee, Nodes};
    use crate::network::free_address;

    #[test]
    fn it_takes_two_other_validators_of_four_whose_engines_run_in_the_epoch() {
        let nodes = Nodes::new(0, vec![free_address(); 5]);
        let past = Past::new(0, nodes.participants(Committee::of_first(4)));
        for (node, height) in [(1, 7), (1, 9), (2, 0), (3, 1 << 40 | 1), (4, 30)] {
            past.record(&nodes.signers[node].public_key(), height);
        }
        assert_eq!(past.highest.get(), None);
        past.record(&nodes.signers[2].public_key(), 5);
        assert_eq!(past.highest.get(), Some(&8));
    }
}
