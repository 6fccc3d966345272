//! What the operator is told of the witnesses' work: changes of the epoch, and blocks that stay unconfirmed.

use rhizome_mesh::Time;
use tracing::info;

use super::Driver;

/// Gives the mesh the disk's answer to [`Event::Epoch`](rhizome_mesh::Event::Epoch), and logs what has changed.
pub fn handle_epoch_saved(driver: &mut Driver, saved: bool) {
    let before = driver.mesh.post();
    driver.mesh.handle_epoch_saved(driver.now(), saved);
    let Some(status) = driver.mesh.epoch_status() else { return };
    let (epoch, hash, witnesses) = (status.number, &status.hash, status.witnesses);
    if driver.mesh.post().epoch != before.epoch {
        info!(epoch, hash, witnesses, is_witness = status.is_witness, "moved to an epoch");
    } else if status.is_in_office && !before.is_in_office() {
        info!(epoch, hash, "took office as a witness");
    }
}

/// Since when a producer has had unconfirmed blocks, with none confirmed.
#[derive(Default)]
pub struct Stall {
    pub since: Option<Time>,
}

impl Stall {
    pub fn handle_confirmed(&mut self) {
        self.since = None;
    }

    pub fn review(&mut self, now: Time, unconfirmed: usize) {
        self.since = self.since.or(Some(now)).filter(|_| unconfirmed > 0);
    }
}
