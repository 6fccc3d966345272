//! The callers who wait until other nodes have stored a block.

use std::collections::BTreeMap;

use rhizome_link::Time;
use rhizome_mesh::{Confirmation, Mesh, Ristretto};
use tokio::sync::watch;
use tracing::warn;

/// Becomes `Some` when the wait is over. All who wait for one height share it.
pub type Verdict = watch::Receiver<Option<Confirmation>>;

/// Holds as many heights as the mesh waits for at once, and none of their bytes.
#[derive(Default)]
pub struct Confirming(BTreeMap<u64, watch::Sender<Option<Confirmation>>>);

impl Confirming {
    pub fn begin(&mut self, now: Time, mesh: &mut Mesh<Ristretto>, height: u64) -> Verdict {
        mesh.confirm(now, height);
        self.0.entry(height).or_default().subscribe()
    }

    pub fn end(&mut self, ended: Confirmation) {
        let Confirmation { height, copies, needed } = ended;
        if !ended.is_safe() {
            warn!(height, copies, needed, "too few other nodes have stored a block so far");
        }
        if let Some(callers) = self.0.remove(&height) {
            callers.send_replace(Some(ended));
        }
    }
}
