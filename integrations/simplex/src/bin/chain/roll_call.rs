//! Whether a node may vote at all.
//!
//! An empty disk looks like genesis, and the validators of an epoch that is long over could finalise its views
//! again. So a new disk votes only once over half of all nodes have been heard in no later epoch than its own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use commonware_cryptography::ed25519::PublicKey;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::store::Store;

pub struct RollCall {
    store: Arc<Store>,
    /// How many other nodes make a majority with this one.
    needed: usize,
    heard: Mutex<BTreeSet<PublicKey>>,
    caught_up: SetOnce<()>,
}

impl RollCall {
    pub fn new(store: Arc<Store>, nodes: usize) -> io::Result<Self> {
        let needed = nodes / 2;
        let caught_up = SetOnce::new_with((needed == 0 || store.has_caught_up()?).then_some(()));
        Ok(Self { store, needed, heard: Mutex::default(), caught_up })
    }

    /// Records a peer that is in no later epoch than this node.
    pub fn record(&self, peer: &PublicKey) -> io::Result<()> {
        let mut heard = self.heard.lock();
        if !self.caught_up.initialized() && heard.insert(peer.clone()) && heard.len() >= self.needed
        {
            self.store.set_caught_up()?;
            self.caught_up.set(()).expect("the lock is held");
        }
        Ok(())
    }

    pub async fn await_majority(&self) {
        if !self.caught_up.initialized() {
            println!(
                "this disk is new, so it votes once {} other nodes are not ahead",
                self.needed
            );
        }
        self.caught_up.wait().await;
    }
}
