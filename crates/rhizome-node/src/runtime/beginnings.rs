//! Shows the mesh's beginnings of streamed blocks to the callers who wait for them.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_mesh::{Beginning, Height, Time};
use rhizome_transport::Mesh;
use tokio::sync::watch;

const CHECK_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Beginnings {
    /// The longest beginning so far of each height that has a reader.
    watched: BTreeMap<Height, watch::Sender<Option<Beginning>>>,
    check_at: Time,
    /// The mesh has had a turn since the last check.
    is_stale: bool,
}

impl Beginnings {
    pub fn watch(&mut self, height: Height) -> watch::Receiver<Option<Beginning>> {
        self.watched.entry(height).or_default().subscribe()
    }

    pub fn handle_timeout(&mut self, now: Time, mesh: &Mesh) {
        self.is_stale = !self.watched.is_empty();
        if now < self.poll_timeout() {
            return;
        }
        (self.check_at, self.is_stale) = (now + CHECK_EVERY, false);
        self.watched.retain(|_, readers| !readers.is_closed());
        let extent = |known: &Beginning| (known.attempt, known.segment.hash());
        for (&height, readers) in &self.watched {
            let newest = mesh.beginning(height);
            if newest.as_ref().map(extent) != readers.borrow().as_ref().map(extent) {
                readers.send_replace(newest);
            }
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.is_stale { self.check_at } else { Time::MAX }
    }
}
