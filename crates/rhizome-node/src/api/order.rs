//! Keeps a block from being signed while a lower one is still being uploaded, since that would close the lower height.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// An upload that has stood still for so long holds up no other.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// When each upload of a block last grew, by its height and a number of its own.
#[derive(Default)]
pub struct Uploads {
    grown_at: Mutex<BTreeMap<(u64, u64), Instant>>,
    ended: Notify,
}

/// An upload's place, which higher heights wait for until it is dropped.
pub struct Place<'a> {
    uploads: &'a Uploads,
    key: (u64, u64),
}

impl Uploads {
    pub fn begin(&self, height: u64) -> Place<'_> {
        let place = Place { uploads: self, key: (height, rand::random()) };
        place.record_growth();
        place
    }
}

impl Place<'_> {
    pub fn record_growth(&self) {
        self.uploads.grown_at.lock().insert(self.key, Instant::now());
    }

    /// Waits until every lower upload has ended or stalled. Each also waits for those below it.
    pub async fn await_lower(self) {
        let Uploads { grown_at, ended } = self.uploads;
        loop {
            let mut has_ended = pin!(ended.notified());
            has_ended.as_mut().enable();
            let newest = grown_at.lock().range(..(self.key.0, 0)).map(|(_, &at)| at).max();
            let Some(until) = newest.map(|at| at + STALLED_AFTER).filter(|&at| Instant::now() < at)
            else {
                return;
            };
            let _ = timeout_at(until, has_ended).await;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.uploads.grown_at.lock().remove(&self.key);
        self.uploads.ended.notify_waiters();
    }
}
